# L963: a stopped operator's backup replaces the file that its peers need

**Status.** Open.

**Found by.** The author of the fix for [L586](L586.md), as what that fix leaves.

**How it shows.** After a refresh two members come back from old backups. A third is stopped, and its backup overwrites the old shares.

**Cause.** A stopped operator knows nothing of its peers.

**Fix.** Not tried.

**Test.** `TestAStoppedOperatorKeepsTheBackupThatItsPeersNeed`, which is expected to fail.
