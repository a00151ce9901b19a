# W677: a folder denied having its own batch's deposits

**Status.** Fixed.

Case: shared-store-forgets-deposits

**Found by.** An outside tester.

**How it showed.** After a move to a shared store, `pool create --batch` said to look in the folder that had made the batch. It was that folder.

**Cause.** It found files by the store's numbers, and each folder numbers its own.

**Fix.** `Ledger.Locate` reads the folder's files, for batches and jobs alike.

**Cost.** A repeat of an old batch reads the later files, and verifies the batch's signatures.

**Test.** `TestABatchsFileIsFoundWhateverNumberTheStoreHas`.
