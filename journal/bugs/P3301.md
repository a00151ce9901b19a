# P3301: a shared store got a thief's key its deposit

**Status.** Fixed.

**Found by.** An outside tester (a model). Case: shared-store-funds-a-thiefs-key.

**How it showed.** A stolen copy of the folder ordered a key on its friends. After `pool hot-key`, the owner's `pool create` wrote that key's deposit. So did `pool resume` before the theft was noticed, and `pool top-up --all` took the key too.

**Cause.** `Notes.Ordered` and `checkFundedHere` believed the store's notes, which a thief seals with the same hot key.

**Fix.** A delegated key's order counts only if the folder's own files have it, and a top-up goes by the folder's own files of deposits. The folder's own `pool.db` is such a file, so v0.3.0's orders are still taken from there.

**Cost.** A folder no longer finishes what another folder's delegated key has ordered, nor an order that v0.3.0 noted only in PostgreSQL. What v0.4.0 has already copied into `ordered-here.json` cannot be told from the folder's own. A shared plan stays shared: until the hot key is replaced, `pool create` orders the plan of any folder that has that key.

**Test.** `TestAThiefThatSharesTheStoreGetsNoDeposit` and `TestATopUpOfAllFundsNoKeyOfAThiefThatSharesTheStore`.
