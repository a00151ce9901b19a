# L1506: a buyer that was dated before its fee recipient was charged the seller's fees

**Status.** Fixed. Found by an outside tester. Case: dated-sale-charges-the-buyer. No release has it.

**How it showed.** With the guardian and `--customers-from`, the payouts charged the buyer what the seller's account had got.

**Cause.** [L1466](L1466.md) took only a drafted recipient to be late.

**Fix.** Each sale that comes with a recipient awaits it.

**Cost.** A note in `customers.cbor` for each such sale.

**Since.** The rule of [L1802](L1802.md) has replaced the note of an awaited recipient. The payouts now ask whose the account is.

**Test.** `TestABuyerThatIsDatedBeforeItsRecipientIsNotChargedTheSellersFees`.
