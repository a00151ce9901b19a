# W104: a `backup` beside `password` silenced `needs_backup`

**Status.** Fixed. **Found by** a tester of the operator's tools, who suspected it. The test below then showed it.

**How it showed.** A backup that ended while the password was being changed counted as the last one, though it had the old password. Breaks P30.

**Cause.** `password` removed the note of the last backup only before its change. `backup` takes no lock, since the operator may be running.

**Fix.** `password` removes the note after its change too. `backup` looks at the vault again after its note, and takes the note back, and says so, if the password has changed. So whichever comes last removes the note.
If that command is killed just then, the note can stay until `password` is run again. `password` itself says to make a new backup.

**Cost.** A backup opens the vault once more, if that has changed meanwhile.

**Tests.** `TestABackupBesideAChangeOfThePasswordDoesNotCount` (`cmd/splitkey`).

**Attacked** at `222388e6`, on real processes. 403 backups ended beside 6 changes of the password, and no note stayed. No backup had to take its own note back, so that part was only read.
