# P3306: a restored store took a customer from another folder's payouts

**Status.** Fixed.

**Found by.** An outside tester (a model). Case: restored-store-drops-a-customer.

**How it showed.** After the shared database went back to a backup, a folder that only read gave a customer nothing, with no warning.

**Cause.** Only a writing command kept the store's customers in the folder, or mended the store.

**Fix.** Any command keeps a shared store's news, in `customers.seen.cbor` if it has no key or lock. The next writing command merges that into `customers.cbor`. `pool status` mends the store too.

**Cost.** A command that only reads may write that one file. A folder that has never seen a change cannot miss it, until a folder that has seen it runs the status or a change.

**Test.** `TestARestoredStoreTakesNoCustomerFromAFolder`.
