# L1082: `splitkey backup` replaced the last backups of a key while its other members were down

**Status.** Fixed.

Case: backup-ignores-dead-peers

**Found by.** An outside tester, on real processes.

**How it showed.** Two members died after a refresh of a key with no duties. The other two overwrote their old shares, and the key was lost.

**Cause.** After [L586](L586.md) and [L740](L740.md), the command still went by the lack of an alarm, and a dead peer raises none.

**Fix.** It asks for evidence, key by key: 2f + 1 of the newest members must be linked, and have said that they lack no share. Otherwise the new backup goes to `FILE.new`, so that no refusal leaves the newest shares unsaved.

**Cost.** A member that has left a key hears nothing of it, so its next backup gets that name. With over 200 peers, one that is linked counts even if the overview lacks its word.

**Test.** `TestABackupWithErasedSharesIsReplacedOnlyBesideEnoughHolders`.
