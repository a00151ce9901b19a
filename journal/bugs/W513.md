# W513: a node whose final block stands still is not passed over

**Status.** Open.

Case: stale-final-block-passes-doctor

**Found by** an outside tester.

**How it showed.** Blocks paid the old fee recipient 18 epochs after a change, beside a healthy second node. `doctor` said ok.

**The cause.** The reading stops at the first node with a fresh head, and `doctor` checks only the head's age.

**The fix.** Not tried. The lead is to hold the final block against the beacon node's checkpoint.

**The cost.** None yet.

**Tests.** `TestAFallbackStandsInForANodeWhoseFinalBlockStandsStill`.
