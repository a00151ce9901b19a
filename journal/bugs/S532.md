# S532: disk images that hold v0.2.0 signed beside the new members after a migration

**Status.** Fixed, where an upgraded operator answers the image.

Case: old-program-after-migration

**Found by** an outside tester.

**How it showed.** A pool migrated, and moved six keys to four other operators. Three former witnesses came back from images with v0.2.0, and cleared each other while the new members ran and answered. All six validators were slashed.

**Cause.** v0.2.0 asks the pool's other operators for later entries of the old log, and the migration added none.

**Fix.** The migration leaves a dead end on the lane, which upgraded operators show to v0.2.0: see [the decision](../decisions/epilogue.md).

Images that no upgraded operator answers, in the 0.3 s that v0.2.0 waits, are [S545](S545.md).

**Cost.** One more record for each migration. A pool that v0.3.0 has migrated must run `pool migrate` again, with the guardian of that time and 2f + 1 of its witnesses.

**Test.** `TestScriptImagesOfTheSecondReleaseSignNothingOnceThePoolMigrates`, with the real v0.2.0, and `TestOnlyASignedDeadEndIsShownToTheEarlierRelease`.
