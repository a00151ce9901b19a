# A sale that v0.3.0 has made charges the buyer the seller's fees

**Promise.** P126, and docs/accounts.md#payouts.

**What happens.** v0.3.0 begins a buyer in the next epoch, and its fee recipient some epochs later. The seller's account got 140,690,848 gwei and the buyer's 98,486,558. The payouts of the upgraded program charged the seller 41,295,604, and the buyer the rest.

**Cause.** Such a sale has no note, and the payouts then take an account for that of the epoch's customer.

**Runs.** A tester wrote it, and a developer ran it with the fixes of L1800 and L1801: 2 of 2 showed it.
