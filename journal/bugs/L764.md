# L764: an import cost the whole pool an epoch of its accounts

**Status.** Fixed. Found by an outside tester. Case: import-leaves-a-gap.

**How it showed.** Beside a node that prunes, one epoch became a gap although `pool serve` ran.

**Cause.** Each draft was of all listed validators, so a newcomer spoilt those of epochs before its import.

**Fix.** An epoch is drafted only for the validators that the pool held by then.

**Cost.** None.

**Test.** `TestANewcomerSpoilsNoDraftOfAnEpochBeforeItsImport`.
