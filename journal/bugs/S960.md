# S960: a key that an earlier release imported has no claim until its import is repeated

**Status.** Open.

**Found by.** The author of the fix for [S566](S566.md), as what that fix leaves.

**How it shows.** After the migration nothing on the chain keeps a second pool from importing the key.

**Cause.** Only the whole key can write a claim, and the migration does not have it.

**Fix.** Not tried.

**Test.** `TestAKeyThatAnEarlierReleaseImportedHasAClaimAfterTheMigration`, which is expected to fail.
