# L59: an operator went on signing into a slashing store that had been removed

**Status.** Fixed. **Found by** a tester of the core, with real processes.

**How it showed.** `data/` was deleted under a running operator. It signed 18 votes with no store on the disk. At the store's next rewrite it stopped for good, while its status said that signing resumes by itself. Nothing was slashable: the next start is that of an empty disk. Breaks P2 and P27.

**Cause.** An fsync succeeds on a file that has lost its name, and a rewrite did not make the folder.

**Fix.** After each fsync the store's file must still have its name (`disk.Kept`). Otherwise that commit fails, and the next writes the whole store from memory, in a new folder if need be.
A tester found that this missed a file that is emptied in place, and made a second store if the operator's whole folder was renamed. So the size must be right too, and `data/` is made only in the folder that it was in. After such a rename the operator does not sign until the folder is back, or it is restarted.

**Cost.** A `stat` for each commit, which was not timed. The duties of the commit that finds the loss can be missed.

**Tests.** `TestAStoreWhoseFolderIsRemovedConfirmsNothingUntilItIsWrittenAgain` (`internal/core/slashing`) and `TestAKeptFolderNoticesWhatIsDoneBehindItsBack` (`internal/base/disk`).

**Attacked**, with real processes (`6ed68d93`). With the folder or the file removed, or the folder replaced, the store came back and votes went on. With a file in the folder's place, signing stopped, and resumed by itself.
Two faults were found. A store that was emptied in place was not noticed. And if the operator's whole folder was renamed, it made a store under the old name, and the real one went stale, which it had not before the fix.
Run again on `095341ca`, these cases passed.
