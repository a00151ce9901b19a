# L5: a save replaced a symbolic link, and left the real file stale

**Status.** Fixed.

**Found by** the independent reviews and fault tests of `c99aaf23`.

**How it showed.** Backups, exported histories and `keys.vault` were read through a link. The save then took the link's place, and reported success. `backup /dev/stdout` hung.

**Cause.** A rename replaces whatever has the name.

**Fix.** `disk.CheckReplaceable` refuses all but a regular file, at every rename. Following the link would reopen [L2](L2.md).
An operator's start, `backup`, `slashing export`, `pool sign`, `pool stop` and `pool hot-key` also ask before they do anything.

**Cost.** A file that Splitkey writes can no longer be a link. Link its folder instead. An operator whose `keys.vault` or `slashing.log` is a link does not start, and says why.

**Tests.** `TestScriptASaveLeavesNoStaleFileBehindALink`, `TestASaveReplacesOnlyARegularFile`, `TestABackupGoesOnlyToARegularFile`.

**Attacked.** The fix had made one case worse. An operator whose `slashing.log` was a link started, but could never write its store, and so could not sign. It now refuses to start, and says why
(`TestAnOperatorWhoseSlashingStoreIsALinkSaysSoAtItsStart`). A linked folder works (`TestAnOperatorWhoseDataFolderIsALinkStarts`). The files of `deploy/` mount whole folders; they were read, and not run.
