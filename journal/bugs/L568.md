# L568: the removal of `run/` unlocked a running operator's folder

**Status.** Fixed.

Case: removed-run-folder-unlocks

**Found by.** An outside tester, on real processes.

**How it showed.** `splitkey password` succeeded beside the operator, whose next save brought the old password back. A second operator started on the same slashing store.

**Cause.** The only lock was a file in `run/`.

**Fix.** The worker, and each command that needs the operator stopped, also locks the folder's own inode. The status then says that a process holds the folder, and not that none runs.

**Cost.** None.

**Test.** `TestScriptARestartNeedsNoPerson`.
