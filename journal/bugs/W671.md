# W671: a repeated `pool plan --batch` advised making the batch again

**Status.** Fixed.

Case: batch-conflict-after-new-store, batch-conflict-after-revocation, named-committee-loses-fee-recipient

**Found by.** An outside tester.

**How it showed.** After a lost store or a revocation, the same plan failed with "give these validators another --batch". With `--committee`, a plan lost the fee recipient that the delegation lists.

**Cause.** The comparison rested on the store's notes and on the present delegation. The command line applied the delegation only if no members were named.

**Fix.** `Pool.PlanOnce` compares the terms alone. With no `--fee-recipient`, it accepts any that a delegation in the log has listed for the address. A new plan always takes the listed one.

**Cost.** None.

**Test.** `TestABatchIsKnownAgainWithoutItsStoreOrDelegation`.
