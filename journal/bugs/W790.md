# W790: a fee recipient that was the pool's counted as the customer's

**Status.** Fixed. Found by an outside tester. Case: pools-former-account-counts-as-own.

**How it showed.** A validator had the pool's address as its own setting. Once the pool changed its default, the payouts withheld fees that the pool had got.

**Cause.** The fix of [L768](L768.md) compared only with that epoch's default.

**Fix.** No address that is or was the pool's default counts as a validator's own.

**Cost.** None.

**Test.** `TestAFormerAccountOfThePoolsIsNoOwnRecipient`.
