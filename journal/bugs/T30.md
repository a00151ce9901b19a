# T30: a malformed redirect showed the secret in a node's URL

**Status.** Fixed. **Found by** a tester of the clients and connectors, with real processes.

**How it showed.** A proxy redirected to `https://${host}/...`. The secret path then stood in the log, the status and the pool's page. Breaks P67.

**Cause.** Only the body of a refusal was masked. The HTTP client's error quotes the header.

**Fix.** Its errors are masked too.

**Cost.** None.

**Tests.** `TestAMalformedRedirectShowsNoSecret` (`internal/eth/beacon`).
