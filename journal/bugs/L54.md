# L54: witnesses that had lost their logs answered for a noted takeover, and a closed stop erased the shares

**Status.** Fixed. It was a way round the fixes of [L47](L47.md) and [S31](S31.md).

**Found by** [a reader of the key's life](../evidence/key-life-sixth-review.md), with a test. An earlier reader had seen it, and run nothing.

**How it showed.** As in L47, but three of the takeover's witnesses ran. They had lost their `pools/` folders, and kept their vaults. `pool resume` carried the stop out, and the members erased their shares.

**Cause.** A witness that answered with our log counted as saying that the takeover was never finished, though it also said that it had lost entries. [S39](S39.md)'s rule had not reached the notes.

**Fix.** Such a witness counts as silent. `LOSS_IS_AN_ANSWER` of `unfinished.pml` finds the bug.

**Cost.** Beside a noted takeover that was never finished, a witness that has lost other entries counts only once it has them again.

**Tests.** `TestWitnessesThatHaveLostANotedTakeoverDoNotAnswerForIt`, which failed first.

**Attacked**, with real processes, and nothing was found. Three witnesses died right after their takeover, and lost `pools/`. `pool resume` refused the stop, and the key signed on. By reading, a witness that dies before its vault has noted the takeover still counts.
