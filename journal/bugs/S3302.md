# S3302: refreshes let spares add up to a threshold

**Status.** Fixed.

**Found by.** An outside tester (a model). Case: refresh-lets-spares-add-up.

**How it showed.** With `pool refresh --all` between three deaths, the auto-replace policy filled three seats of four.

**Cause.** The fold takes any mandate that names a committee's members for a choice of them.

**Fix.** Members accuse nobody while f other seats are held by spares that a policy has seated, and that the guardian's present policy names (`CheckFillable`). The fold's verdicts are as before. A first form went by the spares in force. That had a hole: a spare that is a leaver anywhere, even in a move that is never dealt, drops out of those with no guardian, and would have counted as accepted. So the state notes such spares in an optional field.

**Cost.** One signature of the guardian for each spare that is to stop counting. The rule holds once f + 1 honest members of a committee run this release. A state that v0.4.0 has saved lacks the spares that were leavers until then.

**Test.** `TestASpareCountsAgainstFUntilTheGuardianAcceptsIt` and `TestARefreshLetsThePolicyFillNoFurtherSeat`.
