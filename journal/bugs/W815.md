# W815: a validator that was not yet active counted as locked out

**Status.** Fixed. Found by an outside tester. Case: pending-validator-is-called-fenced.

**How it showed.** Without finality, both statuses failed in the epoch before its activation, and advised a vouch.

**Cause.** A validator that is listed only for the next epoch counted as fenced.

**Fix.** Only those of this epoch's list count. That alone turned the alarm into `duties_unknown`, since the engine took a wait with nobody fenced for a missing source. It now asks the recovery. The search for plans, and what may be signed, are as before.

**Cost.** None.

**Test.** `TestAValidatorThatOwesNoAttestationYetIsNotFenced`.
