# P570: `splitkey restart` with a bad setting took a healthy operator down

**Status.** Fixed.

Case: restart-with-bad-settings

**Found by.** An outside tester, on real processes.

**How it showed.** With `attestation_wait: 20s` or `deadline: 40s` the keeper ended too. With a port in use, each new worker died.

**Cause.** The restart checked only what can be known from the file alone.

**Fix.** It holds the deadlines against the chain, listens for a moment on each port, and tries changed beacon nodes as a reload does. It also refuses another operator's record, and a vault that is missing or that others can read.

**Cost.** Up to five seconds more for a restart that changes the beacon nodes.

**Test.** `TestScriptARestartNeedsNoPerson`.
