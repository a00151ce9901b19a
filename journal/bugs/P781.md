# P781: `pool serve --history` moved the books in silence

**Status.** Fixed. Found by an outside tester. Case: history-flag-hides-the-books.

**How it showed.** The report and the backup did not find them.

**Cause.** The two commands had different defaults.

**Fix.** New books begin in the pool's folder. Those that lie beside the history already go on there, and the service says so.

**Cost.** None.

**Test.** `TestAnotherHistoryFileLeavesTheBooksWhereTheReportLooks`.
