# M53: Beside a node that cannot check it, a false sum can still be signed

**Status.** Open, and listed under the README's [known issues](../../README.md#known-issues). It is what the fix of [M13](M13.md) leaves.

**How it showed.** One member of 4 offered false sums, and only one other had any. One node refused to name the voters, and the others took 200 ms. Of 79 contributions 19 were lost, and 2 of 32 aggregates.
Breaks P4 of [the promises](../evidence/promises.md). Nothing is slashable.

**Cause.** The member whose node refuses votes at once. With the leader that makes f + 1 votes, which the others follow before their own checks have ended.

**Lead.** Tried: a member whose node refuses waits until the check's time is over. That mended this case. But where all nodes refuse, on far links beside a dead member and two that have no sums, none of 32 aggregates landed, against 18. So it was undone.
A node that hangs costs the same wait today. Not tried: a member follows no votes while its own check runs.

**Tests.** Marked as expected to fail: `TestANodeThatCannotCheckASumLetsNoFalseOneThrough` (`internal/lab/virtual`).
