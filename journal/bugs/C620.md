# C620: `pool serve` did not start while another folder's command had the shared store

**Status.** Fixed.

Case: serve-waits-for-store-lock

**Found by.** An outside tester.

**How it showed.** With `--api-token-file` it opened no port until that command ended.

**Cause.** It tried the password by opening the pool as a writer. So did `--mend`.

**Fix.** Both open it as a reader.

**Cost.** None.

**Test.** `TestCommandsBesideAStoreThatIsBusyOrCrashes`, in `e2e`, on PostgreSQL.
