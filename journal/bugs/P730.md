# P730: a `Host` header was dropped for an execution node

**Status.** Fixed. Found by an outside tester. Case: host-header-is-dropped.

**How it showed.** One file of headers gave the beacon node its host, and the execution node none.

**Cause.** The execution client's copy of the request's code did not set `Request.Host`. It could not read a compressed answer either.

**Fix.** Both clients share that code, as in [X720](X720.md).

**Cost.** None.

**Test.** `TestAHostedNodeIsAskedAsItsAddressSays`.
