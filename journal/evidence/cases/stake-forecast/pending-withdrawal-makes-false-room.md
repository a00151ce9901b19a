# A pending withdrawal counts as room today

Found by a tester (a model), on 2dbee4a1, with real processes. The script shows it, and passes with `--control`.

**Shows.** 2,000 ETH, a withdrawal of 500 pending for 34 more epochs, a top-up of 400: exit 0, and the balance is 2,400. The script shows that balance. That Ethereum's sweep then pays 352 out, beside the 500, is from the specification as the tester recalls it; the mock chain does not sweep here.

**Cause.** `held` (pool/requests/outlook.go) subtracts `LeavingGwei`, whichever comes first.
