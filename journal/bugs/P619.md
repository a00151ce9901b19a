# P619: `pool status --read-only` showed nothing while the store was down

**Status.** Fixed.

Case: read-only-status-needs-the-store

**Found by.** An outside tester.

**How it showed.** It said only "cannot reach the store". So did `pool log`.

**Cause.** Any failure to open the store ended the command.

**Fix.** A reader goes on with an empty copy, reads the log from the chain, and warns.

**Cost.** Such a reader lacks the plan and the list of deposits. What needs the customers still fails, and names the store.

**Test.** `TestReadersGoOnWhileTheStoreIsDown`, in `poolcli`.
