# W3: Under Gloas, a committee votes a payload absent that every node has

**Status.** Open. Found at `c99aaf23`, and listed under the README's [known issues](../../README.md#known-issues).

**How it showed.** Under Gloas, a committee votes a payload absent that every node has. One silent member and a late block do it. Breaks P19 of [the promises](../evidence/promises.md).

**Cause.** `View.CommonVote` always sets the index 0. The audit is right here, and gloas.md is wrong. Check liveness where nodes differ on the target's payload.

**Lead.** Begin with the cause. A trial patch was written to show it, and is no fix.

**Tests.** Marked as expected to fail: `TestNoCommitteeVotesAPayloadAbsentThatEveryNodeHas` (`internal/lab/virtual`), `TestAVoteForTheTargetIsNoWrongStatus` (`internal/lab/virtual`).
