# X1301: any former guardian could bar the migration, with the dead end's endorsements

**Status.** Fixed. No release had it.

**Found by** a developer, while reading [M162](M162.md) again.

**How it showed.** In a test, a replaced guardian that had signed no takeover sent a false opening. Readers then refused the true one for good.

**Cause.** The dead end of [S532](S532.md) is a takeover, and upgraded witnesses endorse it for any caller. The former guardian signed it, and put it in its lineage. That looked like a new takeover with endorsements, which a reader must mind.

**Fix.** A lineage with the dead end is invalid. No log can hold that entry, so no true opening has it.

**Cost.** None. A reader on v0.3.0 stays barred until it upgrades.

**Test.** `TestTheDeadEndsEndorsementsHelpNoFormerGuardianToBarTheMigration`, and the mutant `lineage-takes-the-dead-end`.
