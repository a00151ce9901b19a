# Regression: a credited top-up blocks the exit

Found by a tester (a model), on 2dbee4a1, with real processes. The script shows it, and passes with `--control`.

**Shows.** A top-up written while a withdrawal is pending is sent and credited. `pool exit` then refuses for "those 8 ETH", until the file is moved away or `--regardless` is given. v0.4.0 passes the script.

**Cause.** `TopUps` (pool/requests/outlook.go) notes a `Total` that the balance never has once the withdrawal is paid.
