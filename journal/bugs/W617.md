# W617: a missing right, or a read-only database, got the advice to drop the store

**Status.** Fixed.

Case: healthy-store-called-unusable

**Found by.** An outside tester.

**How it showed.** `pool log` under a role with no rights said "rename the schema".

**Cause.** Every error but a lost connection counted as damage.

**Fix.** Of the server's errors, only those about data, names and corruption count as damage. A session checks its right to the schema. SQLite's locks and disk faults are no damage either.

**Cost.** One more query for each connection.

**Test.** `TestAStoreThatWeMayNotUseIsNotCalledDamaged`, in `e2e`, on PostgreSQL.
