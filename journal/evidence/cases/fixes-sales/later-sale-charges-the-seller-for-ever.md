# A sale that is dated after its fee recipient charges the seller the buyer's fees

**Promise.** P126, and docs/accounts.md#payouts: a fee recipient is that of the epoch's customer, or the seller's only while the new one has not begun.

**What happens.** One file names a buyer and its fee recipient. `--customers-from` dates the sale later than the recipient, which begins as soon as it can. In six epochs after the sale the buyer's account got 180,802,582 gwei, and the seller's nothing. The payouts gave the seller -180,802,582, and paid the buyer those fees a second time. By reading, that lasts until the recipient changes again.

**Cause.** Since the fix of L1506, `changeCustomers` marks every sale with a recipient as awaiting it. `Roll.ownerOfRecipient` takes the recipient of the epoch before the sale for the seller's. Here that is the buyer's already.

**Runs.** At 3fefb753, on the simulated chain: 2 of 2 showed it, and the one control passed.
