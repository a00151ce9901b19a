# `--pools-account` is ignored for a validator that got the account after the pool had left it
Kind: wrong payout; L1215 is incomplete
Takes: plain use. Validators are planned with the pool's first account spelt out, before and after the pool's default changes. The payouts ask whose that account is, and the owner answers with `--pools-account`
Breaks: P129; docs/accounts.md#payouts. L1124 names the guess as its cost, but here it overrules the owner's word in silence
Seen: 2 of 2 runs at a8330514; control 0 of 1

Both validators' blocks paid the same account. It counted as the pool's for acme, and as bolt's own for bolt, whose payout lost 37,571,330 gwei that it never got. The report exited 0.

Cause: `splitTerms` (internal/pool/accounts/payees.go) doubts an account only if it was the pool's when the validator was given it. `ownFees` reads the flags only for doubted terms.

Control: both validators are made before the change.

Fix to try: keep each own term's account, and let `--pools-account` count for those too.
