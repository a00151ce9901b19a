# W49: An operator can stay `unheard` after a stall, though every frame arrives

**Status.** Fixed. It came with the fix of [W39](W39.md), and was never released.

**How it showed.** In a test of two exchanges, a peer's third ask arrived after its word that it heard us again. It then counted as not hearing us until its next link, or our next absence. It takes more than f such peers to raise the problem. Breaks P55 of [the promises](../evidence/promises.md).

**Cause.** The peer said that word once, and frames can overtake each other.

**Fix.** Every 4 s, or each `deadline`, an operator asks each linked peer that says that it does not hear us. The answer ends it, and none comes if the peer is right.

**Cost.** One short frame for each such ask.

**Tests.** `TestAnAskThatComesLateLeavesNobodyUnheard` (`internal/node/profiles`).

**Attacked.** Its test fails with the fix taken out. It calls `Recheck` itself: that the operator calls it was only read.
