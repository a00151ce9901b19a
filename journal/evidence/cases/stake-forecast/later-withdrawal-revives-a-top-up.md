# Regression: a later withdrawal makes a credited top-up unsent again

Found by a tester (a model), on 023da601, with real processes. The script shows it, and passes with `--control`.

**Shows.** A top-up and then a withdrawal are written, sent and done. `pool exit` refuses until the file is moved or `--regardless` is given. v0.4.0 passes the script.

**Cause.** Nothing lowers the top-up's `Total`: `Note` (pool/requests/written.go) drops withdrawals.
