# M151: A half-upgraded committee misses its vote on a payload that is late or withheld

**Status.** Open, and listed under the [known issues](../../docs/limits.md#known-issues). It ends with the upgrade.

**How it showed.** Two members of four run `943b0e31`, and the payload never comes. They vote at 6 s and give up at 9 s. The other two sign from 9 s on. Nothing is slashable.

**Why no fix is possible.** Before 9 s, a withheld payload looks just like one whose blobs are still on their way. To follow the old members is to sign [a vote that may be false](../decisions/true-payload-votes.md).

**Tests.** Marked as expected to fail: `TestAWithheldPayloadGetsItsVoteBesideTwoMembersOfAnEarlierRelease` (`internal/core/engine`).
