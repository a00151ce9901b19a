# W117: an import that changed nothing promised a doppelganger check

**Status.** Fixed. **Found by** a tester of the operator's tools, with real processes.

**How it showed.** `pool import` of a key that was signing said that it would sign unless the check found it live elsewhere. No check began. Breaks P61 of [the promises](../evidence/promises.md).

**Cause.** One text served for every import that succeeded.

**Fix.** The command counts the keys that were imported before and get no new check, and says so.

**Cost.** None.

**Tests.** `TestAnImportThatChangesNothingSaysSo` (`internal/pool/coordinator`).

At first the command also said "no new doppelganger check" of an import that it had just renewed. `TestTheOwnersWordEndsTheWaitOfFirstSharesUntilTheNextTakeover` showed that.
It had also dropped the line on when the first vote comes, which holds for an earlier check too. `TestEverybodyIsToldThatANodeRefusesLiveness` showed that.
