# P539: tries of a refresh beside a full disk kept the pool from replacing that member

**Status.** Fixed.

Case: full-disk-blocks-its-replacement

**Found by** an outside tester.

**How it showed.** One member's disk was full, and the owner ran `pool refresh` four times, as it advised. The healthy members then refused `pool replace` for 15 epochs.

**Cause.** A full disk showed only once the others had stored their shares. Each keeps eight pending shares of a key, and any attempt counted.

**Fix.** A member whose last save has failed tries its disk again, and otherwise refuses before anybody stores a share. Attempts count for each list of members, so no faulty member can use up those of its replacement.

**Cost.** A vault can hold more pending shares of one key, within the same bound on all of its shares.

**Test.** `TestTriesBesideAFullDiskDoNotBlockItsReplacement`.
