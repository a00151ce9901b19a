# A consolidation makes an unsent top-up pass for sent

Found by a tester (a model), on 2dbee4a1, with real processes. The script shows it, and passes with `--control`.

**Shows.** 1,900 ETH, an unsent top-up of 60, two consolidations land. A top-up of 80 is written with exit 0, and the validator ends with 2,104 ETH. The changelog says that unsent files count.

**Cause.** `takes` (pool/requests/transfers.go) calls a top-up sent once the balance reaches `Total`, whatever has raised it.
