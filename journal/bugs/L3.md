# L3: once the founders have left, a lost `pool.db` locks the pool out

**Status.** Fixed.

**Found by** the independent reviews and fault tests of `c99aaf23`.

**How it showed.** All four founders were replaced, and `pool.db` was removed. The status said "0 of 0 validators", and `pool exit --all` exited 0 and signed nothing.

**Cause.** An empty store knows only the definition's operators, and asked nobody else.

**Fix.** Each command first takes, with their votes checked, the entries that `cluster.json` has and the store lacks.
If that file is lost too, `pool add` fetches the log from the operators whose records it is given, so one present operator's record is enough.
Until then each command fails and says so: see [T3](T3.md).

**Cost.** Each command reads `cluster.json` as it starts.

**Tests.** `TestALostStoreFindsThePoolAfterItsFoundersHaveLeft`, with an empty and an old store, and with and without a takeover.

**Attacked.** A `cluster.json` from a branch that a takeover has dropped misleads no empty store: the pool follows the takeover, and refuses to reshare until `pool apply --dropped` (`TestAClusterFileOfADroppedBranchMisleadsNoEmptyStore`).
After a fork with no takeover, removing `pool.db` no longer changes a folder's branch, unless `cluster.json` goes too. That is by reading. The cost is measured in [S4](S4.md).
