# L963: a stopped operator's backup replaced the file that its peers needed

**Status.** Fixed.

**Found by.** The author of the fix for [L586](L586.md), as what that fix leaves.

**How it showed.** After a refresh two members came back from old backups. A third was stopped, and its backup overwrote the old shares.

**Cause.** A stopped operator knows nothing of its peers, and the command took that for health.

**Fix.** A file with an erased share is kept by default. Only a running operator's word that its committees are well lets the command replace it.

**Cost.** After a resharing, a stopped operator's backup fails, and goes to `FILE.new`.

**Test.** `TestAStoppedOperatorKeepsTheBackupThatItsPeersNeed`.
