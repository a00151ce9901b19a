# After a sale, the fees that the seller's account has got come off the buyer's payout
Kind: lost money; from the fix L768
Takes: plain use. One `pool settings apply` names a validator's new customer, and clears the seller's fee recipient
Breaks: P126 (each epoch belongs to its customer); docs/accounts.md#payouts
Seen: 2 of 2 runs; control 0 of 1

The buyer counts from the next epoch, and the fee recipient changes five epochs ahead. The seller's account got 152,818,968 gwei. The payouts took 53,423,780 off the seller, and 99,395,188 off the buyer, who has never had a fee recipient and has got nothing. Neither command warns.

By reading, the span is over 24 hours with an offline guardian, and 19 epochs with `--transactions`, since the customers are then saved at once. If that draft is never applied, it has no end.

Cause, by reading: `splitTerms` (internal/pool/accounts/payees.go) notes only that a term has an own recipient, and `Report.Payouts` charges that to the term's customer. `ApplySettings` dates the two changes of one row differently.

Fix to try: charge an own recipient's fees to the customer under whom that address was set. Or begin the new customer with the new recipient, where one row changes both.
