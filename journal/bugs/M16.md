# M16: a thief of the hot key could keep a member of an imported key out for as long as another member was dead

**Status.** Fixed where the log has the owner's proofs. [M56](M56.md) is what remains. It came with the fix of [S3](S3.md), which closed a way to be slashed.

**How it showed.** One member had missed the key's doppelganger check, and another was dead. A thief had filled the log's list of that import's watermarks. The key could neither sign nor be reshared. `pool stop` still took it back.

**Cause.** No check ends while the log has a later import with more history, and the log cannot tell the owner's watermark from a thief's. `pool import` answered by logging the owner's again, but a full list takes no more. The new dealing that it ordered then needs every member.

**Fix.** The owner's answer no longer goes through the log. In the new step `last-word`, `pool import` gives each waiting member a proof by the whole key. It names the import that stands, and all imports that the log has.
The member keeps that in its vault. It counts until the log has another import. The rules of the log are as they were. This also fixes [S33](S33.md).

**Cost.** A new step, and an optional field in the vault. A member that is away during the command, or is restored later from before its check ended, needs another `pool import`.

**Tests.** `TestAThiefThatFillsTheListOfWatermarksStrandsNoKey` showed it. Also `TestTheOwnersLastWordCountsForNoImportThatFollowsIt`.

**Attacked.** By running: a command whose last word does not reach a waiting member fails (`TestAnImportFailsIfItsLastWordDoesNotReachAWaitingMember`).
The check of the owner's proof could be taken out with none of this fix's tests failing, so `TestTheHotKeyAloneHasNoLastWord` was added. By reading, a word counts for no other list of imports, also after a takeover.

**The second fix.** The last word also overruled an owner's history that only the dead member had, which is [S49](S49.md). Its fix let a thief's watermark within 2,000 epochs hold the waiting member again.
The owner's watermarks now carry a proof, so the last word overrules just the thief's: see [S52](S52.md). `TestAThiefsLikelyWatermarkStrandsNoKeyThatHasSigned` showed it, and `model/pool/imports.pml` has the last word.

By running again: a pool with other operators than members and witnesses had no proofs, and so not this fix, until [M77](M77.md).
