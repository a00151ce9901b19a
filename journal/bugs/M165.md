# M165: A thief of the hot key holds up a move with eight attempts

**Status.** Fixed for a command that has the guardian's keys or a signed draft. Open for one that has only the hot key, where no fix is possible. The release with witnesses did not have it.

**What happens.** The thief deals an open move eight times, and logs no switch. Each new member then keeps eight pending shares of that key under that hot key, and refuses a ninth.
The owner's command fails, and names both cures: to wait until those shares expire, or `pool hot-key`. Only the second lasts. The old members sign on.

**Cause.** A member could not tell the thief from the owner. It must keep each share whose switch could still land: nothing undoes a switch, so a dropped share could strand the key.

**Fix.** The guardian signs a fresh key along with its last mandate, and that key signs each session. A member counts those attempts apart. A draft carries such a key, and `pool sign` signs it. It never enters the log, orders nothing, and ends with the guardian's next mandate.
The first fix had the guardian sign each session, which an offline guardian cannot.

**What is left, and why.** The auto-replacer holds nothing that a thief of its folder lacks. So the thief can run the same program, and stop each run just before it sends the switch. A member must then keep each share until it expires, and cannot tell the owner's next run from the thief's. With any bound on its vault it must refuse both. With none the thief fills the disk, which stops other pools too.

**Cost.** For each session, one signature more than the guardian has keys, and up to their square in checks by each party. More fields in a draft, a request and a pending share, which v0.3.0 ignores. It has room for five signatures, so a guardian that takes more backs nothing. A pool can make a member keep sixteen such shares of a key, in place of eight.

**Tests.** `TestAThiefsAttemptsDoNotBlockANewcomer`, `TestAThiefsAttemptsDoNotBlockAnOfflineGuardiansMove` and `TestABackingServesNoOtherSessionAndEndsWithTheNextMandate`. `TestEachCureForAThiefsAttemptsWorks` follows both cures. Expected to fail: `TestAThiefsAttemptsDoNotBlockAMoveWithOnlyTheHotKey`.

**Second reading,** by a model that wrote none of the above. It holds. The owner cannot finish the thief's attempts, which the thief stores at one member only. Members cannot tell each other that an attempt was never proved, since any of them may be restored. And a record that voids earlier attempts serves the thief as well as the owner.
