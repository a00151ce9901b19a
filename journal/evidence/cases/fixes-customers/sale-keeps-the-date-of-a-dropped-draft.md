# A sale that is first run without the guardian pays the seller a day of the buyer's income
Kind: wrong payee; from the fix L1125
Takes: plain use. `pool settings apply` names a buyer and its fee recipient, with no `--guardian`. It says "Run this again with --guardian", and the owner does
Breaks: P126; docs/automation.md#validators-settings (a later customer "counts from the next epoch, or with its new fee recipient")
Seen: 2 of 2 runs; control 0 of 1. v0.3.0 pays the buyer

The first run saves the buyer from the draft's epoch, which by the code is over a day ahead. The second orders the recipient five epochs ahead, sees no change of customer, and leaves that date. `settings list` shows the buyer, and neither run prints from when. In six later epochs the payouts owed the seller 567,199,019 gwei of consensus income, charged it the 139,356,864 gwei that the buyer's account had got, and had no row for the buyer.

Cause: `ApplySettings` (internal/pool/coordinator/settings.go) gives `changeCustomers` the epoch of an order that is only drafted. By reading, a draft that is signed too late, and made again, has the opposite effect: the buyer is charged the seller's fees, as in L1125. The flags' help still says that customers begin in the next epoch, whatever `--from-epoch` is.

Control: only the run with the guardian.

Fix to try: when a recipient is ordered for a validator whose last term was dated by a draft and has yet to begin, move that term too. Print the epoch from which each customer counts.
