# W782: restoring `customers.cbor` changed nothing

**Status.** Fixed. Found by an outside tester. Case: restored-customers-are-ignored.

**How it showed.** The report went by the mistaken customers, with no warning.

**Cause.** The store's later copy won, also where no other folder shares it.

**Fix.** There the file alone counts. In a shared store the later change still wins, since it may be another folder's sale.

**Cost.** None.

**Test.** `TestARestoredFileOfCustomersCountsWhereNoStoreIsShared`.
