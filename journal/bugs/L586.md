# L586: `splitkey backup` replaced the last backups that could save a key

**Status.** Fixed.

Case: backup-replaces-the-last-threshold

**Found by.** An outside tester, on real processes.

**How it showed.** Two members lost their disks after a refresh, and came back from older backups. The other two backed up to their usual files, as their status asked. No generation then had three shares anywhere.

**Cause.** An erased share counted as of no more use, whether or not its successors still existed.

**Fix.** While the running operator has validators with too many failing members, or hears no member, or does not answer, the command keeps a file that has an erased share. It says to keep the other backups.

**Cost.** Such a backup fails until it is given another name. For a stopped operator, see [L963](L963.md).

**Test.** `TestInAnOutageNoBackupWithAnErasedShareIsReplaced`.
