# P856: a new deposit took Prysm off its data column subnets

**Status.** Fixed. Found by an outside tester. Case: new-validator-cuts-prysm-off-columns.

**How it showed.** Prysm left all 128 subnets a second after the operators learnt a new index, and came back once the deposit was final.

**Cause.** We named pending validators' fee recipients too. Prysm looks each one up in its finalised state.

**Fix.** We name validators only up to our highest index that a list of duties has had.

At first that left a node untold for 9 s if its event stream opened late, since the first list waited for the stream. `TestStreamMayOpenWithItsFirstEvent` showed it in 8% of its runs. That wait is now 750 ms.

**Cost.** After a start, the fee recipients follow the first list of duties.

**Test.** `TestNoNodeHearsOfAValidatorWhoseDepositMayNotBeFinal`.
