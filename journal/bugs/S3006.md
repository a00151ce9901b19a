# S3006: a proven start undid the peers' clocks

**Status.** Fixed.

**Found by** an outside tester (a model), on real processes: proven-restart-forgets-the-peers-clocks.

**How it showed.** Two members came back from old disks just after an epoch's start, with clocks 2.8 s behind. The peers' clocks refused them a plan. After a crash or a stall they planned that epoch all the same, and 4 of 16 validators were slashed.

**Cause.** The first start stamped the epoch before as its doubt epoch. The second was proven by that stamp, and asked the peers only about itself.

**Fix.** An unproven start is stamped only once 2f members of a committee have told their clocks, and with the epoch in which they put it.

**What is left.** One committee's word counts for the whole process, or else another pool's liars could deny every stamp. So 2f members of any one committee that are as far behind, or lie, bring the bug back for the others.

**Cost.** An operator that has met no such members since an unproven start has no stamp, so its next start is not proven either.

**Test.** `TestAStartThatThePeersPutInALaterEpochIsTakenForOneInThat`, and `TestOnePeerCannotRaiseTheDoubtEpoch`.
