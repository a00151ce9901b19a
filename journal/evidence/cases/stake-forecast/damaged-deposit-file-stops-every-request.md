# Regression: one damaged deposit file stops each request

Found by a tester (a model), on 2dbee4a1, with real processes. The script shows it, and passes with `--control`.

**Shows.** With one validator of a delegated key, an emptied old deposit file fails `pool request exit --regardless` and `pool izar plan`. v0.4.0 passes the script.

**Cause.** `ConfirmedStaking` returns the error of `KeysHere` (pool/deposits/here.go), which reads every file. `Ledger.load` tolerates such a file.
