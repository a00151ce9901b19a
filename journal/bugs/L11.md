# L11: After a takeover, `pool resume` carried out a withdrawn stop

**Status.** Fixed. A takeover of v0.1.0 whose dropped entries are lost was [L22](L22.md).

**Found by** the independent reviews and fault tests of `c99aaf23`.

**How it showed.** A takeover kept a stop and dropped its withdrawal. `pool resume` carried the stop out with no guardian, and all shares were erased.

**Cause.** The log left open each move that a takeover kept. Commands refused only a move that had itself been dropped and appended again.

**Fix.** A takeover closes every open move. In a log with a takeover of v0.1.0, commands refuse while any move is open that a dropped entry had ended. See [the gate](../decisions/takeover-gate.md).

**Cost.** Whatever was open at a takeover must be ordered again, even if nothing was dropped. A stop then needs its keystore again.

**Tests.** `TestAStopIsNotCarriedOutWhileItsWithdrawalIsDropped`, `TestAfterATakeoverTheHotKeyAloneMovesNoKey`, `TestAnEarlierBuildsTakeoverLetsNoWithdrawnStopBeCarriedOut`, `TestADroppedStopComesBackAlthoughTheTakeoverHasClosedItsMove`.

**Attacked.** A stop that a takeover had closed came back by `pool apply --dropped` if its sharing had been locked, and by a thief of the guardian: see [L16](L16.md).
With real processes, a stop was dropped and brought back, and gave the same history from an empty store. Postponed moves were only read, and nothing was found.
