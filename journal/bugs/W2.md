# W2: One liar gets a target signed that no honest node names

**Status.** Fixed. Found at `c99aaf23`.

**How it showed.** In an epoch's first slot, a lying leader proposed the last block but one as the target, and it landed. Breaks P19 of [the promises](../evidence/promises.md).

**Cause.** `duty.View.FirstHand` took the node's last two heads as targets, even against the proposal's own reports.

**Fix.** Such a vote is now a `qbft.Fallback`. A member is the first to vote for it only if the proposal's reports prove no value.
A liar can leave reports out, so up to round f + 1 the first votes that the member has heard itself must also rule out a value with f + 1 votes. By round f + 2 an honest leader has had its turn, or has it now.
The rule only withholds a vote, which any member may do. So the rules of the rounds, their frames and their model are unchanged.
The audit lists old or unknown targets of first slots beside its verdict.

Where the honest nodes name three heads, a liar can still choose among the blocks that they have all had. A member cannot tell that liar from an honest node that is behind.

**Cost.** In an epoch's first slot, a committee with three heads and a silent member may need until round f + 2.

**Tests.** `TestALiarCannotHaveATargetSignedThatNoHonestNodeNames` and `TestALiarThatLeavesAReportOutGetsNoOldTargetSigned`, in `internal/core/engine`. `TestATargetThatIsNoBlockIsReportedInAnEpochsFirstSlotToo`, in `internal/lab/audit`.
