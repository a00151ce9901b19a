# S1701: an opening that a reorg replaces has lifted the lease

**Status.** Fixed. Case: none; the model and a test in virtual time show it.

**Found by** an outside tester, as a lead that was not tried.

**How it showed.** Members read an opening that keeps their key, and then lose their execution node. A reorg drops that opening, and a second one halts the key. Their lease never ended.

**Cause.** An opening at the head lifted the lease.

**Fix.** Only a final opening lifts it. Until then the member's readings renew it, or else the witnesses do. A halt still binds from the head. The model's control is `headLifts`.

**Cost.** A member whose node fails in those two epochs signs on only while f + 1 witnesses can give their word.

**Tests.** `TestOnlyAFinalOpeningLiftsTheLease` and `TestWitnessesRenewALeaseUntilTheOpeningIsFinal`.

**Since [the retirement](../decisions/retiring-the-old-programs.md).** There is no lease. A share of the old log signs only once its own member has read the final opening. Members on v0.3.1 keep the rules of that release.
