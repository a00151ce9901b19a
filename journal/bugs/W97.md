# W97: a backup of a restored folder said to destroy the older backups

**Status.** Fixed. **Found by** a tester of the operator's tools, with real processes.

**How it showed.** The folder had not run since its restore, and an older backup had the only copy of a later share. Breaks P11, and what [L1](L1.md) promised.

**Cause.** What a vault lacks is counted by the folder's own logs, which are as old as that vault.

**Fix.** The command cannot know, and no longer says that it does. It names the condition: the running operator has caught up, and lacks nothing. `splitkey password` gave the same advice, and now leaves it to `backup`.

**Cost.** A person must look at the status before destroying backups.

**Tests.** `TestABackupOfAFolderThatMayBeOldDoesNotSayToDestroyTheOthers` (`cmd/splitkey`).

**Attacked**, with real processes (`6ed68d93`). The backup of a restored folder names the condition. But `splitkey password` still said to destroy the older backups of that folder, with none.
Run again on `095341ca`, these cases passed.
