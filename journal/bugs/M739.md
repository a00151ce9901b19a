# M739: `splitkey restart` took an operator down whose `data/` led nowhere

**Status.** Fixed. Found by an outside tester. Case: restart-passes-a-missing-data-volume.

**How it showed.** Each new worker died.

**Cause.** The restart's check took the store's path for a free name.

**Fix.** It opens the folder as a start does.

**Cost.** None.

**Test.** `TestARestartIsRefusedWhileTheDataFolderLeadsNowhere`.
