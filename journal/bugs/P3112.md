# P3112: `pool stop` freed a key that another pool had claimed while it waited

**Status.** Fixed.

**Found by** a tester (a model), on real processes with a simulated reorg: `stop-misses-a-claim-that-a-reorg-gave-away`.

**How it showed.** The stop exited 0, and listed the key as one that may run elsewhere. The other pool voted with it.

**Cause.** The claims were read once, before the stop was ordered, and judged epochs later.

**Fix.** They are read again after the wait, unless a final switch shows that the claim is this pool's for good. If that reading fails, so does the key. The first form took the stop's own switch for that proof. It passed its test, whose reorg dropped the mandate too, and failed the tester's case.

**Cost.** One more reading for keys that the pool never dealt.

**Test.** `TestAStopSeesAClaimThatAReorgGivesAwayWhileItWaits`.
