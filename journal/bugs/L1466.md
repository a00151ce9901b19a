# L1466: a buyer whose fee recipient was ordered late was charged the seller's fees

**Status.** Fixed. An outside tester's lead.

**How it showed.** A sale's draft expired, or its transaction was not sent, and it was ordered later. The fees that the seller's account got meanwhile came off the buyer's payout.

**Cause.** Since [L1125](L1125.md) a buyer is dated by its draft, and an own recipient counted as that epoch's customer's.

**Fix.** The customers' file notes such a sale. Until the recipient changes, the payouts charge its fees to the seller. Without that note a sale looks just like a change of name, so a check at the second command could only have asked about every renamed customer.

**Cost.** A note in `customers.cbor`, stored as [L1511](L1511.md) says.

**Since.** The rule of [L1802](L1802.md) has replaced the note of an awaited recipient. The payouts now ask whose the account is.

**Test.** `TestABuyerWhoseRecipientIsOrderedLateIsNotChargedTheSellersFees`.
