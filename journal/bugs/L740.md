# L740: `splitkey backup` replaced the last backups of a key that had no duties yet

**Status.** Fixed. Found by an outside tester. Case: backup-misses-an-outage.

**How it showed.** Two members came back from older backups after a refresh. The other two overwrote their files, and four keys were lost.

**Cause.** The fix of [L586](L586.md) knew of an outage only by missed votes.

**Fix.** A peer's word that it lacks shares counts too.

**Cost.** While any peer says so, a backup over a file with an erased share needs another name.

**Test.** `TestAPeerThatLacksSharesMayMeanALostThreshold`.
