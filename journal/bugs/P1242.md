# P1242: a discard's file, applied again, dropped a later plan

**Status.** Fixed.

Case: old-discard-drops-a-new-plan

**Found by.** A tester.

**How it showed.** A batch was discarded by a draft, and planned anew. A second `pool apply` removed the new plan. It was in no release.

**Cause.** The draft named the plan by a validator id, which follows from the batch's name.

**Fix.** The draft names orders of the [book of orders](../decisions/standing-orders.md), whose IDs are never used again.

**Cost.** None.

**Test.** `TestADiscardThatIsAppliedAgainLeavesALaterPlanOfTheSameBatch`.
