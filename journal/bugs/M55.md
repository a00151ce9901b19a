# M55: With a short deadline, a large and far committee loses a split vote beside silent members

**Status.** Fixed. It was known at `c99aaf23`, as R20 of [the review](../evidence/review.md).

**How it showed.** In virtual time: 13 members, round trips of 250 ms, three members cut off, and four nodes that saw the block after the wait. With a deadline of 2 s, a second was left, and all votes of that slot were lost.
Broke P4 of [the promises](../evidence/promises.md). Nothing is slashable.

**Cause.** It was the committee's first vote, so no round trip had been measured, and the timer allowed 45 ms for a hop. Each member left the first round as the ninth vote came, a moment before the tenth.
They thus took different members for absent, and asked for different rounds. It took 460 ms until they met.

**Fix.** While no round trip is measured, a member waits for a grace after the quorum's differing votes have come.

**Cost.** That grace, 100 ms on Ethereum, in a split vote before the first measurement, and only where a quorum's votes take longer than the timer allowed.
Votes that come further apart than that, just as the timer expires, can still send members to different rounds. That costs one round's timer.

**Tests.** `TestALargeFarCommitteeLandsASplitVoteInASecond` (`internal/lab/virtual`), which makes eight runs.

**Attacked.** Its test fails with the fix taken out. By reading, the grace counts from the first moment only, so liars cannot renew it.
