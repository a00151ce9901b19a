# S75: a thief of the hot key could keep an owner's history from an imported key, by filling its list of watermarks

**Status.** Fixed. The first case was a gap in the fix of [S52](S52.md).

**How it showed.** A thief filled the list with copies of the first watermark, for which no member waits.

- A takeover had dropped a second import with a fuller history, whose certificate nobody had. `pool apply --dropped` succeeded without it. The next import was done, and left all four members under that history.
- Or the owner came with a fuller history only then. The import failed with "import it anew", and the members kept their low watermark.

**Cause.** An import took its history only from the log, where the dropped watermark had no room. And a full list was dealt anew only if the members waited, or had seen a doppelganger.

**Fix.** A dropped watermark counts as if it had come back. The command verifies its proof itself, since its branch may be made up.
A full list is dealt anew whenever the key is to get a later start. `model/pool/imports.pml` has the first rule, and `DROPPED_IS_FORGOTTEN` finds the bug.

**Cost.** In a pool that logs no proofs, a thief's dropped watermark counts too ([M56](M56.md)). A new dealing needs every member.

**Limits.** Members do not wait for a dropped watermark that has no room. They have the history only once the owner has imported again.

**Tests.** `TestAnImportCoversAHistoryThatATakeoverHasDropped` and `TestAThiefsCopiesOfAWatermarkKeepNoFullerHistoryOut` failed first. `TestAThiefsDroppedWatermarkPutsOffNoStart` has the other side.

**Attacked**, by reading only. A dropped watermark counts by the same rule as a logged one, so a thief gains no longer a wait than in [M56](M56.md). An import that is dealt anew keeps its members.
By running: an import with no history, after a second takeover and with the store lost, for members that had ended their check. It failed, and said why.
