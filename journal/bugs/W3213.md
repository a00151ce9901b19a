# W3213: the check for Izar counted backups from before a move

**Status.** Fixed. Found by an outside tester (a model). Case: check-counts-outdated-backups.

**How it showed.** After two lost disks, no backup brought the validator back.

**Cause.** A member looked only for the leanXMSS key in the note of its backup, but signs only with today's BLS share too.

**Fix.** The note names each key's sharings. A backup counts only with the newest, and with each that is pending.

**Cost.** Members must back up after each move or refresh, and once more if an earlier release wrote the note and the vault has changed since. A member on v0.4.0 still gives the old answer.

**Test.** `TestABackupFromBeforeAResharingDoesNotCountForAnIzarKey`.
