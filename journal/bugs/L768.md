# L768: the payouts owed a customer the fees that it had got already

**Status.** Fixed. Found by an outside tester. Case: own-fee-recipient-paid-twice.

**How it showed.** The chain had sent 110,211,210 gwei to acme's own fee recipient, and the file added them again.

**Cause.** The payouts ignored who was paid.

**Fix.** A term begins wherever a validator gains or loses its own fee recipient. Such a term's `execution_gwei` comes off the payout. That holds for the books of v0.3.0 too.

**Cost.** The file has one more column, and a payout can be negative.

**Test.** `TestPayoutsLeaveOutWhatAnOwnFeeRecipientHasGot`.
