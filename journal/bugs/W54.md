# W54: a save waited 30 s for a folder in its way, and then blamed another process

**Status.** Fixed. It came with the fix of [L2](L2.md), and was in no release.

**How it showed.** `TestAnInitThatWasKilledCanBeFinished` took 30 s. With a folder called `keys.vault.tmp`, the save ended with "another process is writing it: try again when that has ended". No other process was.

**Cause.** Go counts "directory not empty" as `os.ErrExist`, which `Create` takes for a race with another writer.

**Fix.** The save fails at once, names the folder, and says to move it away.

**Cost.** None.

**Tests.** `TestASaveNamesAFolderThatIsInItsWay` (`internal/base/disk`), which failed before.

**Attacked.** Its test fails with the fix taken out. By running, an empty folder or a link to a folder under the temporary name does not stop a save, and a folder under the file's own name is refused at once.
