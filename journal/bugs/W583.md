# W583: beside a running operator, `doctor` passed a port that the next start could not get

**Status.** Fixed.

Case: doctor-passes-a-taken-port, doctor-passes-a-port-that-cannot-open

**Found by.** An outside tester, on real processes.

**How it showed.** It said that the settings were in order. The next start failed with "address already in use".

**Cause.** It tried the ports only if the operator was stopped.

**Fix.** `doctor` and `restart` share one trial, which leaves out only the ports that the running operator holds. The status names its port for peers.

**Cost.** None.

**Test.** `TestScriptARestartNeedsNoPerson`.
