# S125: members whose earlier check had ended signed under a history that the owner had proved in the log

**Status.** Fixed. It was a way round the fix of [S3](S3.md).

**Found by** a reader of the key's life, with a test in virtual time.

**How it showed.** Three members ended their doppelganger check, and one of them died before the key had signed. The owner imported it again without that one, with a history that was ahead of the chain.
The other two then went back to backups from just after their checks, and the dead one came back. The three voted in epoch 1006, and the history ended in 1039. All witnesses had the second import, and nobody lied.

**Cause.** Only an open check read the log's history. After it, a member went by its own certificate. S3 had left it so, since the log could not yet tell the owner's watermark from a thief's.

**Fix.** A member raises its slashing store to each watermark that the owner has proved in the pool's log, if a certificate of its own lies under that (`keepHistories` in `node/clearing`).
It does so before the witnesses' answers clear it, and whenever its log grows. So it takes no vault, and no format changes. Only the log of the key's own pool counts.
`SIGNS_BY_CERTIFICATE` of `imports.pml` finds the bug.

**Cost.** A key that signs already stops as soon as a second import's history is in the log, even if that command dies, until the chain has passed the history.

**Limits.** A watermark with no proof does not count, since a thief of the hot key could stop any imported key with one: see [S126](S126.md) and [S128](S128.md). A running member that has yet to get the entry signs on.

**Tests.** `TestMembersThatHadEndedAnEarlierCheckKeepALoggedHistory` (`internal/lab/virtual`), which failed first, and one mutant.

**Attacked**, with real processes. It held where the history had a proof. A key that it held back was called `safe` by `pool status`, which now says `held_by_history` and names the epoch (`TestAKeyThatWaitsForALoggedHistoryIsNotCalledSafe`).
A member's own status still shows only refused duties. Its fellows blamed it meanwhile: see [W120](W120.md).

**Attacked** afterwards, with real processes. The case voted under the history before the fix, and not after it (2 runs, from backups and from whole disks). With one unrelated operator down it still did, in 3 of 3: that is S126.
