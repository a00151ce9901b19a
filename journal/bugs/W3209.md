# W3209: a new target dropped the old one's stopped sources

**Status.** Fixed. Found by an outside tester (a model). Case: new-target-drops-a-stopped-source.

**How it showed.** `check` passed, and the fork exited the stopped source.

**Cause.** The plan placed only validators that the pool runs or lists. By reading, a stopped validator's pending withdrawals were not read either.

**Fix.** It places all that [the one forecast](../decisions/one-forecast.md) counts, each with the customer of its old target.

**Cost.** None.

**Test.** `TestANewTargetTakesOverAStoppedSource`, `TestAStoppedValidatorWithAPendingWithdrawalGetsNoExitRequest`.
