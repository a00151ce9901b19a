# S49: an import from an older store overruled a fuller history that only a silent member had

**Status.** Fixed. It was a gap in the fix of [S3](S3.md). The rule of [S52](S52.md) has since taken the place of the fix below.

**How it showed.** A key was imported twice, the second time with a history up to epoch 50. Three members and the store went back to before that, and the fourth member was off. The owner imported again, with no history.
If two members had ended their checks, the last word let the third end its own, so that 2f + 1 could sign from epoch 13. If all three waited, they took a new certificate that lay under the history. No signature was made in that test, and it ends those two checks by hand.

**Cause.** The command took each watermark in the log for a thief's, unless it had seen its certificate. A silent member shows none.

**Fix.** While a member is silent and the log has a fuller import, the command counts the logged watermarks as the key's history (`keepSilentHistory`). So it says no last word. The key gets a start over them, or the import fails if over f members may sign already.
A watermark over 2,000 epochs ahead does not count, since `pool import` never logs one.

**Cost.** While a member is silent, a thief of the hot key or an interrupted import can put off a key's start by up to 2,000 epochs, some nine days. And [M16](M16.md) is open again for such a watermark. No format changes.

**What it did not cover.** [S52](S52.md): if every member answered and none showed the certificate, the owner's next import still overruled that history.

**Tests.** `TestAnImportKeepsAHistoryThatOnlyASilentMemberHas`: both cases failed before the fix.

**Attacked.** By running, one case: all four members and the store go back to before the second import, and all answer. The fix does not apply then, and the history is overruled: that is [S52](S52.md).
Not tried: a member that lies, a committee of 7, a member that falls silent during the command, and the edge of the 2,000 epochs.
