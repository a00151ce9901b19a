# W1864: an order from before Izar got its deposit after the fork

**Status.** Fixed. Found by an outside tester. Case: resume-writes-deposits-after-izar.

**How it showed.** After the fork, `pool resume` and `pool apply` made a key and handed out its deposit, where `pool create` refused.

**Cause.** Only the start of `pool create`, of a job and of a top-up looked at the fork.

**Fix.** The one place that makes keys looks too, and so does the one that has first deposits signed. Both go on if no beacon node names the forks: see [W1865](W1865.md).

**Cost.** `pool resume` fails for an unmade key until `pool discard`.

**Test.** `TestAnOrderThatOutlastsIzarGetsNoDeposit`.
