# S503: in an unmigrated pool, restored former members signed beside the new ones

**Status.** Fixed.

Case: unmigrated-restore

**Found by** an outside tester.

**How it showed.** Three former members, who were also witnesses, came back from disks that predate a move. They passed each other's start check, and 6 of 6 keys were slashed.

**The cause.** Before the opening, a view rests on 2f + 1 witnesses, and those can be restored too.

**The fix.** Such a view passes a generation only if the disk shows it in use at most two epochs before the start. See [the decision](../decisions/before-the-migration.md), which says what that leaves.

**The cost.** In an unmigrated pool, a committee with over f members away for longer waits for `pool migrate` or a vouch.

**Tests.** `TestBeforeTheMigrationViewsPassOnlyAKeyInRecentUse`, `TestEachReleasesFoldersOpenSignMigrateAndReshare`, `TestWhatShowsAKeyOfTheOldLogInRecentUse`, the control `viewPassesIdle`, and the mutants `view-passes-an-idle-key` and `old-release-passes-an-idle-key`.
