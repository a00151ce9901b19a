# L1800: a sale that was dated after its fee recipient charged the seller for ever

**Status.** Fixed. Found by an outside tester. Case: later-sale-charges-the-seller-for-ever. No release has it.

**How it showed.** The seller was charged what the buyer's account got after the sale.

**Cause.** Since [L1506](L1506.md) each sale awaited its recipient, so the account of the epoch before it counted as the seller's.

**Fix.** A sale awaits its recipient only if that does not begin before it.

**Cost.** If such a recipient is a draft that lapses, and is ordered anew after the sale, it is not awaited.

**Since.** The rule of [L1802](L1802.md) has replaced the note of an awaited recipient. The payouts now ask whose the account is.

**Test.** `TestASaleThatIsDatedAfterItsRecipientChargesTheBuyerFromThen`.
