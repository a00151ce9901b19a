# S960: a key that an earlier release imported had no claim until its import was repeated

**Status.** Fixed.

**Found by.** The author of the fix for [S566](S566.md), as what that fix leaves.

**How it showed.** After the migration nothing on the chain kept a second pool from importing the key.

**Cause.** A claim's key is a hash of the whole key, which the migration does not have.

**Fix.** A BLS signature is the same from the whole key and from any threshold of shares. So the members sign one fixed text, and `pool migrate` writes a claim under a key that it derives from that signature. An import or a stop derives both keys. The members' claim counts while nobody holds the whole key's, and a stop releases both.

Rejected: to put the whole key together in the pool, and a claim key from the public key, under which anybody could block or free any key.

**Cost.** A claim's gas for each such key, and one more wait for finality in the migration. The command fails, with the pool migrated, until 2f + 1 members of each key answer on this release. An import or a stop signs once more for each key, and reads two claims. A thief of the hot key can get the signature. It can then release the members' claim, or give it to another pool, which makes `pool stop` withhold the history. A repeated import ends both. v0.3.0 does not read this claim, and a halted key gets none.

**Test.** `TestAKeyThatAnEarlierReleaseImportedHasAClaimAfterTheMigration`, and the model's control `migrationClaimsNothing`. The test had looked at the whole key's address, where no fix can write without that key. It now has a second pool try the import, before and after a stop.
