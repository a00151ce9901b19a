# T30: a malformed redirect showed the secret in a node's URL

**Status.** Fixed. **Found by** a tester of the clients and connectors, with real processes.

**How it showed.** A proxy redirected to `https://${host}/...`. The secret path then stood in the log, the status and the pool's page. Breaks P67.

**Cause.** Only the body of a refusal was masked. The HTTP client's error quotes the header.

**Fix.** The text of every failed request is masked. A tester had got round a first fix, which masked only that client's errors. A secret of which an error quotes only a part is not recognised.

**Cost.** None.

**Tests.** `TestAMalformedRedirectShowsNoSecret` and `TestAMalformedAnswerShowsNoSecret` (`internal/eth/beacon`).

**Attacked**, with real processes (`6ed68d93`), by eight kinds of echo. Two malformed redirects and three others showed nothing. The secret path still showed if it was echoed in a field of a successful answer, in `Content-Encoding`, or in a malformed trailer.
Run again on `095341ca`, these cases passed.
