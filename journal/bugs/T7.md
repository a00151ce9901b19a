# T7: Under Gloas, a leader takes a slot's whole fees if the honest nodes name no payload value

**Status.** Open. Found at `c99aaf23`, and listed under the README's [known issues](../../README.md#known-issues).

**How it showed.** Under Gloas, a leader takes a slot's whole fees if the honest nodes name no payload value. The Beacon API commits that we cite have no such header, and the lab's node always sends it. Breaks P24 of [the promises](../evidence/promises.md).

**Cause.** `parseBidBlock` reads a missing `Eth-Execution-Payload-Value` as 0.

**Lead.** Begin with the cause. A trial patch was written to show it, and is no fix.

**Tests.** Marked as expected to fail: `TestNoLeaderTakesTheFeesOfNodesThatNameNoPayloadValue` (`internal/lab/virtual`).
