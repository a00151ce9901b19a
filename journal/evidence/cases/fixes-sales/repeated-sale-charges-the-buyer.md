# An interrupted dated sale, run again, charges the buyer the seller's fees

**Promise.** P81, and docs/accounts.md#payouts: a fee recipient is the seller's while the new one that came with the sale has not begun.

**What happens.** `pool settings apply --customers-from` names a buyer and its fee recipient, and gets SIGINT while it waits for finality. It says to run it again, and that succeeds. The seller's account then got 131,869,434 gwei and the buyer's 62,194,345. The payouts charged the buyer both.

**Cause.** The first run has ordered the recipient, and saved no customer. So the repeat changes only the customer, `recipientFrom` is zero in `changeCustomers`, and `AwaitRecipient` is not called. The fix of L1506 misses this.

**Runs.** At 3fefb753, on the simulated chain: 2 of 2 showed it, and the one control passed.
