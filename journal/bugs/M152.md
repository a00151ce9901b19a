# M152: Restarted members whose nodes have three heads can miss an attestation

**Status.** Open, and listed under the [known issues](../../docs/limits.md#known-issues). It takes the place of the wrong index that [W3](W3.md) left.

**How it showed.** No head has f + 1 votes, so the committee falls back on its target. That vote states whether the target's payload is present, and fewer than f + 1 members have heard so from their nodes. Nothing is slashable.

**Cause.** A node announces a payload's status only while its block is the head. A member that started later, or that polls, does not know it, and no longer guesses.

**Lead.** Not tried: read the status from the bid in the target's child, whose parent hash shows it.

**Tests.** Marked as expected to fail: `TestRestartedMembersWithThreeHeadsStillAttest`. `TestRestartedMembersDoNotDenyTheTargetsPayload` passes (both `internal/core/engine`).
