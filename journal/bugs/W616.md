# W616: after a crash of the store, `--batch` gave false answers

**Status.** Fixed.

Case: store-crash-says-no-such-batch

**Found by.** An outside tester.

**How it showed.** `pool create --batch` said that no such batch is planned. `pool plan --batch` advised another name, which would have funded the order twice.

**Cause.** Several callers drop the store's errors.

**Fix.** The store keeps its last error, and the command fails with that first ([W615](W615.md)).

**Cost.** None.

**Test.** `TestCommandsBesideAStoreThatIsBusyOrCrashes`, in `e2e`, on PostgreSQL.
