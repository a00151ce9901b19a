# W672: a batch of five succeeded with one validator

**Status.** Fixed.

Case: batch-shrinks-after-replace

**Found by.** An outside tester.

**How it showed.** A member died during a delegated creation, and was replaced. The repeat exited 0 with the one key that had been made.

**Cause.** A retirement closes a delegated key's open creations. The plan was dropped as soon as it was mandated, and the batch's size came from what was left.

**Fix.** A plan stays until each of its keys is final, or any folder's `pool discard` has withdrawn one. A named batch is also read from the log's mandates, and what the log has dropped of it is ordered again while it stands in the [book of orders](../decisions/standing-orders.md), within the delegation's operators.

**Cost.** The keys that are ordered again count against the delegation again.

**Test.** `TestABatchKeepsItsSizeThroughAReplacement`, `TestABatchThatWasNeverDealtLeavesItsNameFree`, `TestAnotherFoldersDiscardEndsAMandatedPlan`, `TestABatchReplacesItsPlanFromAnEarlierHotKey`.
