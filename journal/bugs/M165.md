# M165: A thief of the hot key holds up a move with eight attempts

**Status.** Open, and listed under the [known issues](../../docs/limits.md#known-issues). The release with witnesses did not have it.

**What happens.** The thief deals an open move eight times, and logs no switch. Each new member then keeps eight pending shares of that key under that hot key, and refuses a ninth.
The owner's command fails, and names both cures: to wait until those shares expire, or `pool hot-key`. Only the second lasts. The old members sign on.

**Why it is not fixed.** A member cannot tell the thief from the owner. It must keep each share whose switch could still land: nothing undoes a switch, so a dropped share could strand the key.
A higher bound only costs the thief more attempts, and none lets it fill the vault. To drop a share with which the member has made no proof does not help, since the thief can ask for each proof.

**Tests.** Marked as expected to fail: `TestAThiefsAttemptsDoNotBlockANewcomer` (`internal/pool/coordinator`). `TestEachCureForAThiefsAttemptsWorks` follows both cures.
