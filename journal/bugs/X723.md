# X723: unfinished headers at the status port took an operator over its 512 MiB

**Status.** Fixed. Found by an outside tester. Case: status-port-buffers-headers.

**How it showed.** 1,500 callers with 1 MB of headers each took the worker to 711 MiB.

**Cause.** The port took Go's default of 1 MiB of headers, on any number of connections.

**Fix.** It takes 16 KiB, on 64 connections: see [the decision](../decisions/port-limits.md).

**Cost.** A browser with over 16 KiB of cookies for that host gets status 431.

**Test.** `TestTheStatusPortAndThePoolsPortKeepToTheirLimits` and `TestAPortRefusesLargeHeadersAndBodies`.
