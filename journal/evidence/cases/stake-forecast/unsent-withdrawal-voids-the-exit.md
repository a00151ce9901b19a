# An unsent withdrawal voids a requested exit

Found by a tester (a model), on 023da601, with real processes. The script shows it, and passes with `--control`.

**Shows.** `request withdraw` and `request exit` both give exit 0. Sent in order, the chain ignores the exit. The help says that nothing is written that the chain would ignore. Not run on v0.4.0.

**Cause.** `readWritten` (pool/requests/written.go) passes over withdrawals, so `checkNoWithdrawal` sees none.
