# L59: an operator went on signing into a slashing store that had been removed

**Status.** Fixed. **Found by** a tester of the core, with real processes.

**How it showed.** `data/` was deleted under a running operator. It signed 18 votes with no store on the disk. At the store's next rewrite it stopped for good, while its status said that signing resumes by itself. Nothing was slashable: the next start is that of an empty disk. Breaks P2 and P27.

**Cause.** An fsync succeeds on a file that has lost its name, and a rewrite did not make the folder.

**Fix.** After each fsync the store's file must still have its name (`disk.Kept`). Otherwise that commit fails, and the next writes the whole store from memory, in a new folder if need be.

**Cost.** Two `stat` calls for each commit, which were not timed. The duties of the commit that finds the loss can be missed.

**Tests.** `TestAStoreWhoseFolderIsRemovedConfirmsNothingUntilItIsWrittenAgain` (`internal/core/slashing`).
