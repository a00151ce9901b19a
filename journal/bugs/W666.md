# W666: `pool delegations KEY` forgot a stolen key's exits

**Status.** Fixed.

Case: stolen-keys-exits-vanish

**Found by.** An outside tester.

**How it showed.** Once another delegated key had exited the same validator, the stolen key's list was empty.

**Cause.** The list came from the state, which names only the last key.

**Fix.** `Pool.WorkOf` reads the log's records.

**Cost.** The command folds the log once more.

**Test.** `TestAStolenKeysExitsStayListed`.
