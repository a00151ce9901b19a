# S81: a resharing started under an imported history that a takeover had dropped

**Status.** Fixed for a history with [its owner's proof](S52.md). The rest was [S83](S83.md).

**How it showed.** A key was imported twice, the second time with a history. A takeover dropped that entry, and the members and the store went back to before it. Nobody lied, and the witnesses kept the entry.
The members ended their check, since the log had no fuller import. `pool apply --dropped` brought the watermark back, and `pool refresh`, which follows each takeover, went through.
In virtual time the committee voted in epoch 1007, under a history that ended in 1039.
A thief of the hot key could also fill the sharing's 32 watermarks, so that the dropped one never came back. [S75](S75.md) has what that did to a further import.

**Cause.** Only the doppelganger check and `pool import` read the history in the log. A former member went by its own certificate, and no resharing read the dropped entries for a history.

**Fix.** `moves_keep_it` of `imports.pml`.

- A member deals and hands over only at a watermark that covers each proved one in its log.
- The gate orders no resharing, stop or standing rule that could start under a proved watermark that only the dropped entries have.

**Cost.** Such a key is not reshared until it is imported again, or the chain has passed the history. That can be 2,000 epochs, if its owner has logged so late a start. In the second case the whole order is refused.

**Tests.** `TestNothingIsSignedUnderAHistoryThatATakeoverHasDropped` (`internal/lab/virtual`), and `coordinator/ownershistory_test.go`. Each failed first.

**Attacked**, by reading only. Only the owner can prove a watermark, so no thief can hold a key up by this. A history that comes back halfway through a handover stops the key until the chain has passed it, which is the safe side.
By running: a stop beside such a history, with the store lost, and again after a second takeover. Each was refused.
