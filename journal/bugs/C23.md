# C23: Repeated knocks still crowd out a caller whose knock has no good stamp

**Status.** Fixed. It was what remained of [M2](M2.md).

**How it showed.** One overheard knock was repeated at an open port from many addresses, within a round trip of the real caller's. The real caller had no stamp, and lost its place. That held for an earlier build, and for a clock that is a minute or two off. Breaks P64 of [the promises](../evidence/promises.md).

**Cause.** Such a knock was as doubtful as its repeats.

**Fix.** Each doubtful knock sets one of 65,536 bits of its key, which is never cleared. Of the doubtful callers in a full room, those whose bit was set already go first.
So an overheard knock serves once. To push out one call takes four knocks that the port has never seen, or 64 for a pool's call, and the caller makes only one with each call.

**Cost.** 8 KiB for each key that has made a doubtful knock. As the bits fill, a new knock is more often taken for a repeat: one in seven after 10,000 doubtful knocks.

**Limits.** Whoever has saved up knocks that never reached the port can spend them, and once more after each start of the callee. No callee can prevent that: an earlier build's knock holds nothing that tells its age, so the saved one and the real one differ only a round trip later.
A wrong clock's knock is in the same case until the clock is set. A callee of an earlier build doubts no knock at all.

**Tests.** `TestRepeatedKnocksEvictNoCallerWithoutAGoodStamp`, `TestOverheardKnocksServeOnceHoweverManyThereAre` (`internal/base/p2p`).

**Attacked** by another, by reading. Only a knock that its key has signed sets a bit, so a stranger cannot fill them. Nothing was found beyond the limits above. Both tests fail without the fix.
