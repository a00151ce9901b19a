# L771: a builder's own fees were booked as the pool's

**Status.** Fixed. Found by an outside tester. Case: builders-own-fees-are-booked.

**How it showed.** Blocks that paid through a contract counted as local, with the builder's priority fees.

**Cause.** As for [L770](L770.md).

**Fix.** As for L770.

**Cost.** None.

**Test.** `TestABlockThatShowsNoPaymentToItsFeeRecipientIsNamedAndWorthNothing`.
