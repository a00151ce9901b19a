# X941: a guardian that never took over can bar the migration

**Status.** Open.

**Found by.** A reading of the journal, which had it as an accepted cost.

**How it shows.** That guardian sends an opening whose lineage has its own naming. The true opening is then refused for good.

**Cause.** A lineage shows the mandate that names a guardian, and not its confirmation.

**Fix.** Not tried. It needs what [M162](M162.md) needs.

**Test.** `TestAGuardianThatNeverTookOverCannotBarTheMigration`.
