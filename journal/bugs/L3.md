# L3: once the founders have left, a lost `pool.db` locks the pool out

**Status.** Fixed.

**How it showed.** All four founders were replaced, and `pool.db` was removed. The status said "0 of 0 validators", and `pool exit --all` exited 0 and signed nothing.

**Cause.** An empty store knows only the definition's operators, and asked nobody else.

**Fix.** Each command first takes, with their votes checked, the entries that `cluster.json` has and the store lacks.
If that file is lost too, `pool add` fetches the log from the operators whose records it is given, so one present operator's record is enough.
Until then each command fails and says so: see [T3](T3.md).

**Cost.** Each command reads `cluster.json` as it starts.

**Tests.** `TestALostStoreFindsThePoolAfterItsFoundersHaveLeft`, with an empty and an old store, and with and without a takeover.
