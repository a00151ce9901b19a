# W622: `pool status --load` showed an unread log as an empty pool

**Status.** Fixed.

Case: load-shows-an-unread-log-as-empty

**Found by.** An outside tester.

**How it showed.** In a folder with only the definition it said `validators: 0`.

**Cause.** It went by the store alone.

**Fix.** It reads the log. If it cannot, it says on how many records its figures rest.

**Cost.** It now asks the execution node.

**Test.** `TestTheLoadIsReadFromTheLog`, in `poolcli`.
