# W615: with an unread log, `pool cancel` said that a mandate does not wait

**Status.** Fixed.

Case: unread-log-is-taken-for-no

**Found by.** An outside tester.

**How it showed.** Beside a stuck execution node, `pool cancel`, `pool exit` and `pool policy` denied what another folder had ordered. None named the node.

**Cause.** The check of the log ran only after a success.

**Fix.** `coordinator.Pool.Unread` lists the log, the store and the operators that a command could not read. Every command's result gets that list. A failure that may rest on it begins with it, and has the code `behind`.

**Cost.** While the log is unread, an unrelated failure has that code too.

**Test.** `TestAnUnreadLogIsNotTakenForANo` and `TestEveryCommandMeetsEveryTrouble`, in `poolcli`.
