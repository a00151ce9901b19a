# L1215: the payouts guessed whose a former fee recipient was

**Status.** Fixed. Found by a tester. Cases: corrected-policy-pays-a-customer-twice, pools-account-is-ignored-for-later-validators.

**How it showed.** A customer's account was the pool's fee recipient by mistake, and stayed its validator's. The payouts owed that customer the fees that it had got already.

**Cause.** Its log is the same as that of [W790](W790.md), where the account is the pool's. Three rules in turn ([L768](L768.md), W790, [L1124](L1124.md)) each guessed, and so each got one of the two wrong.

**Fix.** The payouts fail, and name the account, until the owner says whose it is. The first form of that still guessed for a validator that got the account after the pool had left it.

**Cost.** Such a pool gives `--pools-account` or `--customers-account` with each payout.

**Test.** `TestNothingIsPaidOnAGuessAboutAnAccountThatThePoolHasLeft`.
