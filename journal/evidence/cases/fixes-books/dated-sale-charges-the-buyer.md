# A sale that is dated before its new fee recipient charges the buyer what the seller's account got
Kind: wrong payee; a gap in the fix L1466
Takes: plain use. `pool settings apply` names a buyer and its fee recipient, with `--guardian`, and with `--customers-from` at the next epoch
Breaks: P126, P129; docs/accounts.md#payouts (a customer's payout leaves out "what the chain has sent to its validators' own fee recipients"). That page's rule for whose an account is names only drafted sales, so the code follows it, and the amounts are still wrong
Seen: 2 of 2 runs at 7dd788ec; control 0 of 1. v0.3.0 was not run: its payouts charge nobody for own fee recipients

The recipient begins some six epochs after the sale. In one run the seller's account got 124,438,039 gwei in that time, and the buyer's 44,378,498 after it. The payouts charged the buyer all 168,816,537, and had no row for the seller. Nothing warns. By reading, a sale that is dated back, say to the month's first day, is wrong for all of that span.

Cause: `changeCustomers` (internal/pool/coordinator/settings.go) calls `AwaitRecipient` only if `!isOrdered`. An ordered recipient is just as late when `--customers-from` lies before it.

Control: the same command without the guardian. It charges the seller, rightly. So who pays depends on whether the guardian's key was at hand.

Fix to try: await the recipient whenever one file changes both the customer and the recipient.
