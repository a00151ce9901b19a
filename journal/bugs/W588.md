# W588: after leaving a pool, `backup` said to restore freed shares

**Status.** Fixed.

Case: backup-asks-to-restore-freed-shares

**Found by.** An outside tester, on real processes.

**How it showed.** It kept the old file as perhaps the later of the two, and failed.

**Cause.** Only the pool's log shows that a share was freed, and the logs of stopped pools were not read.

**Fix.** They are read too.

**Cost.** None.

**Test.** `TestTheStoredLogsHaveAPoolThatIsNoLongerServed`.
