# X720: a malformed redirect from an execution node showed the URL's secret

**Status.** Fixed. Found by an outside tester. Case: execution-redirect-shows-secret.

**How it showed.** A front answered 301 with a `Location` that repeated the path and did not parse. The secret appeared in the log, in `/v1/status`, in `doctor` and in `pool status`.

**Cause.** Package http quotes the answer in its error. The beacon client masked such errors. The execution client had its own copy of the request's code, which did not.

**Fix.** Both clients now send through `address.send`, and pass each error through `address.conceal`. The test also showed that a quotation which is cut short kept a secret's beginning, in both clients. The mask now covers a beginning of eight characters or more.

**Cost.** None.

**Test.** `TestNoFailureOfEitherKindOfNodeShowsASecret`: six places for a secret against 17 failures, for each client.
