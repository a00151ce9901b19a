# L1801: an interrupted sale, run again, lost sight of its fee recipient

**Status.** Fixed. Found by an outside tester. Cases: repeated-sale-charges-the-buyer and repeated-sale-begins-at-once.

**How it showed.** The buyer was charged the seller's fees. By reading, a sale with a far `--from-epoch` began at once.

**Cause.** The repeat changes only the customer, and only a recipient of the same run was awaited.

**Fix.** A coming recipient in the log is the sale's if it is near, or begins at `--from-epoch`. The rule of [L1800](L1800.md) holds for it.

**Since.** The rule of [L1802](L1802.md) has replaced the note of an awaited recipient. The payouts now ask whose the account is.

**Test.** `TestARepeatedSaleAwaitsTheRecipientThatItsFirstRunHasOrdered`. The far epoch has only its case.
