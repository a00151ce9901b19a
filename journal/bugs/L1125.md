# L1125: the fees that a seller's account got came off the buyer's payout

**Status.** Fixed. Found by an outside tester. Case: buyer-pays-for-sellers-fees.

**How it showed.** One file named the buyer, and cleared the seller's fee recipient. Four epochs of the seller's fees were charged to the buyer.

**Cause.** The customer changed in the next epoch, and the recipient five epochs ahead.

**Fix.** The buyer begins with the new recipient, unless `--customers-from` names an epoch. To charge an account for ever to the customer under whom it was set would be wrong after a change of name.

**Cost.** Such a buyer begins later: by a day or more with an offline guardian.

**Test.** `TestABuyerBeginsWithTheValidatorsNewFeeRecipient`.
