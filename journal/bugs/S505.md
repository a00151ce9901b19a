# S505: restored members that had passed before the migration signed on after it

**Status.** Fixed.

Case: passed-check-outlasts-migration

**Found by** an outside tester.

**How it showed.** They read an opening that did not follow their log, warned, and kept their view. 6 of 6 keys were slashed.

**The cause.** A view from too short an old log had passed them, and a view stays when later readings fail.

**The fix.** That of [S503](S503.md). A view counts in full only if it has the opening itself, whatever the head shows.

**The cost.** That of S503.

**Tests.** `TestBeforeTheMigrationViewsPassOnlyAKeyInRecentUse`, the control `openingTrustsOld`, and the mutant `old-view-passes-an-idle-key`.
