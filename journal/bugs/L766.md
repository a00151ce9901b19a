# L766: after a lost hot key was replaced, a folder went back to its stale customers

**Status.** Fixed. Found by an outside tester. Case: new-hot-key-drops-customers.

**How it showed.** Its payouts forgot a sale, and exited 0.

**Cause.** A copy that the present key had not signed was ignored in silence if the folder had any file.

**Fix.** A report fails while that copy has later changes than the file. Only `pool settings apply` replaces it, since the former key may be a thief's.

**Cost.** Whoever can write a shared store can make reports fail until then.

**Test.** `TestCustomersOutlastASharedStoreAndAreNeverStaleInSilence`.
