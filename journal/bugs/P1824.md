# P1824: a corrected buyer made the seller's earlier payouts ask

**Status.** Fixed. Found by an outside tester. Case: corrected-buyer-blocks-the-sellers-payouts. No release has it.

**How it showed.** The payouts of a span before the sale failed, and said that the misspelt buyer had had the seller's account.

**Cause.** The note of [L1802](L1802.md) had only the end of the epochs that a customer had lost.

**Fix.** It has their start too.

**Cost.** A few bytes in that note.

**Test.** `TestACorrectedBuyerPutsNoEarlierAccountInDoubt`.
