# P1223: each backup of a leaver failed

**Status.** Fixed. Found by a tester. Case: leavers-backup-fails-for-good.

**How it showed.** Once a key had moved away, `splitkey backup` always exited 1, and left its file stale. No release has it.

**Cause.** Since [L1082](L1082.md), it waited to hear that the key's members had their shares. A leaver has no links to them.

**Fix.** A key that the operator has left does not count. The old file is kept, as for any erased share.

**Test.** `TestALeaversBackupDoesNotWaitForTheNewMembers`.
