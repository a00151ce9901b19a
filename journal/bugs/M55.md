# M55: With a short deadline, a large and far committee loses a split vote beside silent members

**Status.** Open, and listed under the README's [known issues](../../README.md#known-issues). It was known at `c99aaf23`, as R20 of [the review](../evidence/review.md).

**How it showed.** In virtual time: 13 members, round trips of 250 ms, three members cut off, and four nodes that saw the block after the wait. With a deadline of 2 s, a second was left, and all votes of that slot were lost.
It was an epoch's first slot, and the first of the cut. The next slot lost none. Breaks P4 of [the promises](../evidence/promises.md). Nothing is slashable.
With a deadline of 4 s the same case lost nothing, with three members cut off or with four. Nor did 32 slots with committees of 10 and 13, and blocks at 1.5 to 1.9 s.

**Cause.** Not traced. All ten members signed, so the partials seem to have come too late. A round trip is longer here than a round's timer, which [safety.md](../../docs/safety.md) assumes it is not. The brief makes no such assumption.

**Lead.** [The first round](../decisions/first-round.md) waits for its timer when silent members could still decide it. No fix was tried.

**Tests.** Marked as expected to fail: `TestALargeFarCommitteeLandsASplitVoteInASecond` (`internal/lab/virtual`).
