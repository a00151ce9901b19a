# Regression: --customers-account with no name charges every customer

Found by a tester (a model), on 2dbee4a1, with real processes. The script shows it, and passes with `--control`.

**Shows.** 0.119 ETH is taken off the payout of a customer that never had an account, with exit 0. v0.4.0 passes the script.

**Cause.** `isCustomers` (pool/accounts/owners.go) also covered the epochs in which the account was the pool's.
