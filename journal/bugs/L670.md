# L670: one order's deposit file held another's deposits

**Status.** Fixed.

Case: batch-file-has-other-batch, batch-gets-another-batchs-deposits

**Found by.** An outside tester.

**How it showed.** `pool create --batch a` was killed. `pool create --batch b` then named a file with both batches' deposits, and a could not be finished before b.

**Cause.** `Pool.Create` knew no batch. It finished every key that lacked a deposit, and wrote one file.

**Fix.** `Pool.CreateBatch` touches only its own batch. Every other command writes one file for each order: its own plan, or else the mandate that first named the key. A mixed file that v0.3.0 has written is still named, with a warning, since it may have been sent.

**Cost.** A command that finishes an earlier plan's keys folds the log once more, and writes a file for each 256 keys.

**Test.** `TestEachBatchFinishesByItselfInItsOwnFile`, `TestACreationWithNoNameKeepsOrdersApart`, `TestRandomHistoriesOfOrdersWriteEachDepositOnceInItsOwnFile`.
