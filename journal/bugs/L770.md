# L770: a block that paid a stranger was booked as income

**Status.** Fixed. Found by an outside tester. Case: stolen-block-is-income.

**How it showed.** The payouts divided 83,518,926 gwei that the pool never got.

**Cause.** Nothing compared the payee with the policy.

**Fix.** Such a block is worth nothing. Its sheet and the report name it. The page does not yet.

**Cost.** A sheet has a new optional field.

**Test.** `TestABlockThatShowsNoPaymentToItsFeeRecipientIsNamedAndWorthNothing`.
