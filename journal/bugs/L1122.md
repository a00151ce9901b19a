# L1122: a restored `customers.cbor` erased the customers of later validators

**Status.** Fixed. Found by an outside tester. Case: restored-customers-lose-later-validators.

**How it showed.** After a restore, as the error had advised, a later validator's income went to no customer. The next command overwrote the store's copy.

**Cause.** Since [W782](W782.md) the file alone counted, also for validators that it lacks.

**Fix.** The store gives those. A later sale that a restored file undoes is kept in `customers.cbor.undone`, and the error for a damaged file first advises the store's copy.

**Cost.** None.

**Test.** `TestARestoredFileOfCustomersKeepsThoseOfLaterValidators`.
