# S52: an import overrules a fuller history that only the log still has

**Status.** Open, and listed under the README's [known issues](../../README.md#known-issues). It is what the fix of [S49](S49.md) leaves. No fix was tried.

**How it showed.** A key was imported twice, the second time with a history up to epoch 50. All four members and the store went back to before that, while the witnesses, who held no seats, kept the log.
The members waited, as they should. The owner imported again, with no history, and all four answered. The command reported no failure, and each member took a certificate with a watermark of target 19, which no fuller import follows in the log.
The test stops there: it ends no check and makes no signature. By reading, the members may sign once their doppelganger checks end, and so conflict with the history.
Also by reading, one member that keeps the certificate and hides it looks the same as one that has lost it.

**Cause.** The log cannot tell the owner's watermark from one that a thief of the hot key has logged. The command counts a logged watermark only if it has seen its certificate, or while a member is silent (`keepSilentHistory`).
Here neither holds, so it takes the owner's for a thief's, and `certifyFirst` logs a lesser one after it.

**Lead.** Count the logged watermarks also when all members answer: drop the condition on `Silent` in `keepSilentHistory`. A thief could then always put off a key's start by up to 2,000 epochs, and [M16](M16.md) would widen, so expect the tests of a thief's watermarks to fail.
The full cure is M16's lead: log the owner's proof with each watermark, and count each proved one. That changes the log's format and rules, so it goes into the model first, and watermarks that were logged without a proof still need the first rule.

**Tests.** `TestAnImportKeepsAHistoryThatOnlyTheLogHas` is marked as expected to fail.
