# After a sale with a later date, a consolidation gives the buyer the seller's income at once
Kind: wrong payee; L1208 is incomplete
Takes: plain use. `pool settings apply --customers-from LATER`, and then `pool request consolidate --all --into` the buyer's validator
Breaks: P126; docs/post-quantum.md (a target has its sources' customer)
Seen: 2 of 2 runs; control 0 of 1

The stake was bolt's until epoch 2030. The request was written with no warning, and epochs 1040 to 1043 paid acme 205,192,635 gwei, and bolt nothing. By reading, Izar's plan and check do the same if the sale begins after the fork.

Cause: `Pool.staking` (internal/pool/coordinator/requests.go) takes `book.Latest`, "which may be yet to begin".

Control: with no sale, the request is refused.

Fix to try: compare the two validators' terms from the present epoch on.
