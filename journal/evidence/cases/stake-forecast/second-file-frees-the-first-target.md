# A second file for a source frees the first file's target

Found by a tester (a model), on 2dbee4a1, with real processes. The script shows it, and passes with `--control`.

**Shows.** `request consolidate S --into A`, the same `--into B`, and `request exit A` all give exit 0 with no warning. Sent in that order, S's 100 ETH go into the exiting A and are paid out.

**Cause.** `apply` (pool/requests/transfers.go) lets the later of two files count. The chain takes the first.
