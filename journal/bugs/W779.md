# W779: names that look alike were different customers

**Status.** Fixed. Found by an outside tester. Case: look-alike-name-is-another-customer.

**How it showed.** "Acme Ltd" had three rows, by a no-break and a zero-width space.

**Cause.** Only accents had one spelling.

**Fix.** Each run of spaces becomes one plain space, and marks that do not show are dropped, in stored names too.

**Cost.** None.

**Test.** `TestASlipInAFileNeverMakesAnotherCustomer`.
