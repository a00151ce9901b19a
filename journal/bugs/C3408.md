# C3408: after a kill, a member ignored the whole table that it had fetched

**Status.** Fixed. Case: fetched-table-blocks-its-own-repair.

**Found by** an outside tester (a model).

**How it showed.** A member was killed between a table's transfer and its installation. The copy took the room that a second one needed.

**Cause.** The repair looked only for a part of a table.

**Fix.** It first tries to install a whole copy, and deletes one that is not the table. A damaged table needs no room either: see [C3409](C3409.md).

**Cost.** None.

**Test.** `TestATableThatWasFetchedBeforeAKillIsInstalled`.
