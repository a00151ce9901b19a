# M859: under Izar, a refresh or move costs blocks for up to 8 epochs

**Status.** Open. Found by an outside tester. Case: refresh-under-izar-loses-blocks.

**How it showed.** Across two refreshes with no fault, 28 of 51 blocks landed.

**Cause.** The generation before may have used any leaf that was born under the watermark. So the new one waits for the next period.

**Fix.** Not tried. The handover would have to fall on the first epoch of the key's period. If the members put it off that long, the command would call it overdue, and restarts meanwhile would meet [M185](M185.md). So the pool's command should time its switch, unless the move is urgent.

**Test.** `TestARefreshUnderIzarLosesNoBlock`.
