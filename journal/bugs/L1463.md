# L1463: Izar's plan gave a buyer the seller's income before the sale

**Status.** Fixed. An outside tester's lead.

**How it showed.** A validator was sold from an epoch after the fork. The plan consolidated it into one of the buyer's, and the check passed.

**Cause.** Both went by each validator's last customer.

**Fix.** Two validators are joined only if they have the same customer in each epoch from the fork on.

**Cost.** Such a sale can take another leanXMSS key.

**Test.** `TestASaleThatBeginsAfterTheForkKeepsTheSellersStakeApart`.
