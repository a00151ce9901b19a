# P3505: a history made a restored folder pass for an earlier release's

**Status.** Fixed.

**Found by** an outside tester (a model). Case: restored-folder-is-called-unmigrated.

**How it showed.** After `restore` and `slashing import`, a start was refused, with the advice to stay on v0.3.1.

**Cause.** A folder with a slashing store and no file `upgraded` counts as an earlier release's, and the import made only the store.

**Fix.** An import that makes the first store writes that file too.

**Cost.** None.

**Tests.** `TestAHistoryMakesNoRestoredFolderAnEarlierReleases`.
