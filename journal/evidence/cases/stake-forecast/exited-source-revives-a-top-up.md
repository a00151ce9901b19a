# Regression: an abandoned consolidation makes a credited top-up unsent again

Found by a tester (a model), on 023da601, with real processes. The script shows it, and passes with `--control`.

**Shows.** The source of an unsent consolidation is exited instead. `pool exit` of the target then refuses for a credited top-up. v0.4.0 passes the script.

**Cause.** `dropDone` (pool/requests/written.go) counts each consolidation that the chain no longer takes as brought.
