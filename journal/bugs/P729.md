# P729: an execution node whose path ends in a slash could not be used

**Status.** Fixed. Found by an outside tester. Case: execution-url-loses-its-slash.

**How it showed.** Requests for `/rpc/` went to `/rpc`, which the proxy redirected.

**Cause.** The execution client took the base to which a beacon node's routes are added.

**Fix.** It asks at the URL as typed.

**Cost.** A URL with a slash too many is no longer mended.

**Test.** `TestAHostedNodeIsAskedAsItsAddressSays`.
