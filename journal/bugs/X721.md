# X721: `pool serve` kept the bodies of GET requests, with no bound

**Status.** Fixed. Found by an outside tester. Case: pool-serve-buffers-bodies.

**How it showed.** 22 requests with multipart bodies took the service from 33 to 837 MiB.

**Cause.** `FormValue` parses a multipart body whatever the method.

**Fix.** Parameters come from the query alone, and [one server with limits](../decisions/port-limits.md) serves every HTTP port.

**Cost.** None.

**Test.** `TestTheStatusPortAndThePoolsPortKeepToTheirLimits`.
