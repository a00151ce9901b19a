# M165: A thief of the hot key holds up a move with eight attempts

**Status.** Fixed for a command that has the guardian's keys. Open for one that has not. The release with witnesses did not have it.

**What happens.** The thief deals an open move eight times, and logs no switch. Each new member then keeps eight pending shares of that key under that hot key, and refuses a ninth.
The owner's command fails, and names both cures: to wait until those shares expire, or `pool hot-key`. Only the second lasts. The old members sign on.

**Cause.** A member could not tell the thief from the owner. It must keep each share whose switch could still land: nothing undoes a switch, so a dropped share could strand the key.
A higher bound only costs the thief more attempts, and none lets it fill the vault. To drop a share with which the member has made no proof does not help, since the thief can ask for each proof.

**Fix.** A command with the guardian's keys signs each session with them. A member counts those attempts apart.

**What is left.** `pool apply` and the auto-replacer hold nothing that a thief of the folder lacks, so no member can tell the two apart.

**Cost.** For each session and guardian key, one signature, and one check by each party. One more field in a request and in a pending share, which v0.3.0 ignores. A pool can make a member keep sixteen such shares of a key, in place of eight.

**Tests.** `TestAThiefsAttemptsDoNotBlockANewcomer`. `TestEachCureForAThiefsAttemptsWorks` follows both cures. Expected to fail: `TestAThiefsAttemptsDoNotBlockAnOfflineGuardiansMove`.
