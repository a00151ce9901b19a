# An old withdrawal hides an unsent top-up

Found by a tester (a model), on f005b35a, with real processes. The script shows it, and passes with `--control`.

**Shows.** A withdrawal of 500 ETH was paid. Top-ups of 30 and 300 are written, and the first is moved away. `pool exit` sends with exit 0, while the 300 are unsent.

**Cause.** `lacking` (pool/requests/written.go) calls a top-up sent if the stake lacks more than it, and less than the last withdrawal, however old that is.
