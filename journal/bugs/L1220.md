# L1220: a sale kept the date of a draft that was dropped

**Status.** Fixed. Found by a tester. Cases: sale-keeps-the-date-of-a-dropped-draft, new-recipient-brings-a-dated-sale-forward.

**How it showed.** A sale was applied without the guardian, and at once again with it. The seller was paid a day of the buyer's income. No release has it.

**Cause.** Since [L1125](L1125.md), the first run dated the buyer by its draft. The second saw no change of customer.

**Fix.** A fee recipient that would begin before such a buyer is refused until `--customers-from` says which epoch holds. The first fix brought the buyer forward unasked, and so also a sale that was dated on purpose.

**Cost.** That flag.

**Test.** `TestASaleWhoseDraftIsDroppedBeginsWithTheOrderedRecipient`.
