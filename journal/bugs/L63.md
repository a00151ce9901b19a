# L63: two `pool exit --save` at once kept only one's exits

**Status.** Fixed. **Found by** a tester who attacked [S111](S111.md), with real processes.

**How it showed.** Both said "Saved 1 exit" of the same file. Breaks P11 and P35.

**Cause.** The command looked for the file before the members signed, and replaced it afterwards.

**Fix.** It looks again while it keeps other writers out. The later command fails, and can be run again with another file.

**Cost.** None.

**Tests.** `TestSavedExitsReplaceNoFileThatHasAppearedMeanwhile` (`cmd/internal/poolcli`).

**Attacked**, with real processes, and held. Four copies of the pool saved to one file at once, six times. Each time one said "Saved", the file had its exit, and the other three failed.
