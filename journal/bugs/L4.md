# L4: one flipped bit in `pool.db` is believed

**Status.** Fixed.

**Found by** the independent reviews and fault tests of `c99aaf23`.

**How it showed.** After a flip in the last entry's public key, the status blamed sound operators, `cluster.json` was overwritten with an invalid file, and `pool discard` gave up an active validator.
After a flip in the table of deposits, a deposit was written a second time.

**Cause.** No stored entry's votes were checked. A batch in `deposits/` was read only if the store did not know its number.

**Fix.** All of the store is verified: see [S4](S4.md). Every file in `deposits/` is read, and a key that the store lacks is added to it again.
SQLite now runs with `synchronous=EXTRA`. With less, the removal of the journal, which is the commit, is not synced, and a power cut can undo a plan that was printed. That is by SQLite's documents, and no power was cut to see it.

**Cost.** That of S4, one reading of `deposits/` for each command, and one more sync for each write to the store.

**Tests.** `TestNoFlippedBitOfTheStoreIsBelieved` flips a bit in every field of an entry, a certificate and a deposit's note. `TestAFalseBatchNumberHidesNoDeposit`, `TestSQLiteSyncsTheRemovalOfItsJournal`.

**Attacked.** A made-up row in the table of deposits was still believed: [T12](T12.md). For the rest, and the cost, see [S4](S4.md).
