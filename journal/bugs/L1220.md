# L1220: a sale kept the date of a draft that was dropped

**Status.** Fixed. Found by a tester. Case: sale-keeps-the-date-of-a-dropped-draft.

**How it showed.** A sale was applied without the guardian, and at once again with it. The seller was paid a day of the buyer's income. No release has it.

**Cause.** Since [L1125](L1125.md), the first run dated the buyer by its draft. The second saw no change of customer.

**Fix.** A new fee recipient brings forward a buyer that has yet to begin, unless `--customers-from` is given.

**Cost.** That also moves a sale that was dated on purpose, if a later file changes its fee recipient without the flag.

**Test.** `TestASaleWhoseDraftIsDroppedBeginsWithTheOrderedRecipient`.
