# P3200: Izar's plan put the pool's stake under a thief's validator

**Status.** Fixed. Found by an outside tester (a model). Case: izar-targets-a-thiefs-validator.

**How it showed.** A thief of a delegated key made and funded a validator on operators of its choice. The plan made it a target.

**Cause.** Neither the plan nor `consolidate` asked who had ordered a key.

**Fix.** A validator that a delegated key has ordered is a target only if this folder has its deposit's file, or its certificate. Its members' word that they have begun a key does not count. `pool izar create --all` refuses it too.

**Cost.** A second folder needs the first one's `deposits/` to plan with such validators. A key that an earlier release has already made for a thief's validator stays a target.

**Test.** `TestNoStakeGoesUnderAWornKeyOrAThiefsValidator`, `TestAValidatorThatAnotherFolderHasFundedIsNoTarget`.
