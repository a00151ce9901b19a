# M1084: `splitkey restart` ended a signing worker although its pool's definition no longer loaded

**Status.** Fixed.

Case: restart-passes-a-damaged-definition

**Found by.** An outside tester, on real processes.

**How it showed.** Beside one dead member, the committee stopped.

**Cause.** The checks before a restart left the definitions out.

**Fix.** The restart is refused, and names the file.

**Cost.** None.

**Test.** `TestARestartLeavesTheNextWorkerItsVaultAndItsPools`.
