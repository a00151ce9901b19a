# P819: a damaged table made an honest member a proved cheat

**Status.** Fixed. Found by an outside tester. Case: damaged-table-is-taken-for-a-lie.

**How it showed.** It sent false partials, and auto-replace unseated it after the repair.

**Cause.** An entry was read unchecked, and the whole table only once a day.

**Fix.** Each entry has a checksum, from the last reading that matched the certificate. A mismatch sends nothing, and has the table read and fetched at once.

**Cost.** A file of 4 bytes a leaf. A table of v0.3.0 gets it at the first start.

**Test.** `TestADamagedEntryIsNeverGivenOutAndAsksForRepair`.
