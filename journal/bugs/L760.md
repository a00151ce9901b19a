# L760: after an empty store replaced a shared one, other folders had no customers

**Status.** Fixed. Found by an outside tester. Case: empty-store-loses-customers.

**How it showed.** A second folder paid everything to nobody, and a sale there erased the seller's history in the first.

**Cause.** Only a change of customers wrote the two copies.

**Fix.** With a shared store, every writing command brings both copies up to date.

**Cost.** Each such command reads the customers. A folder that has run no such command and has no file still knows none until another has refilled the store.

**Test.** `TestCustomersOutlastASharedStoreAndAreNeverStaleInSilence`.
