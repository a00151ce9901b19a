# Correcting a buyer's name makes the seller's earlier payouts fail, with a false reason

Kind: plain use wrongly refused; minor, since a flag gets past it. At fc6e0319. **6084c159 brought it.**

**Promise.** docs/accounts.md#whose-a-fee-recipient-is: an account is its customer's "if that validator has had it under no other customer", and a sale needs no flag if the buyer and its recipient begin together.

**Trigger.** One file sells a validator with a new recipient, from epoch N. The buyer's name is later corrected with `--customers-from N`.

**Result.** The payouts of a span that ends before N, which passed before, now fail. They say that the validator has had the *seller's* account "under each of the customers ["buyr" "seller"]". It never had that account under `buyr`. Seen twice; the control passes.

**Cause.** `Notes.Replaced` keeps only the end of the epochs that a customer has lost, and not their start. So `doubtOn` (accounts/owners.go, `From < until`) counts that customer for every earlier account of the validator, back to epoch 0.
