# M571: `splitkey restart` ended a worker whose keeper was paused

**Status.** Fixed.

Case: restart-beside-paused-keeper

**Found by.** An outside tester, on real processes.

**How it showed.** No worker followed, and the command said that the keeper went on trying.

**Cause.** The worker never asked its keeper.

**Fix.** It refuses the restart unless the keeper answers within two seconds.

**Cost.** None.

**Test.** `TestNoRestartBeginsBesideAPausedKeeper`.
