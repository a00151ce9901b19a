# W674: a repeated `pool create` named an API job's deposits

**Status.** Fixed.

Case: create-names-api-jobs-deposits

**Found by.** An outside tester.

**How it showed.** A job ran between a creation and its repeat. The repeat named the job's file and keys.

**Cause.** It named the latest file of any origin.

**Fix.** It names no job's file, and a named batch's only if there is no other. `batch.txt` marks those.

**Cost.** One small file beside each batch's deposits.

**Test.** `TestARepeatedCreationNamesItsOwnDeposits`.
