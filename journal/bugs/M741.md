# M741: a slow fallback node delayed a late block

**Status.** Fixed. Found by an outside tester. Case: slow-fallback-delays-blocks.

**How it showed.** With fallbacks that answer in 400 ms, 0 of 10 blocks that were built at 3.8 s were sent, against 9 of 10.

**Cause.** The fix of [P851](P851.md) asked for the nodes' word of sync with a reading of the clocks, which waits 250 ms for each other node.

**Fix.** That word has a request of its own, which ends at the first node that is in sync. The rules of time never see it, so their model is unchanged.
For a block it goes out when the build ends, and overlaps the consensus.

**Not chosen.** A reading of the clocks could stop waiting for a node that was slow last time. But that node may have the only right clock, and be prompt now.

**Cost.** One more request for a block that is built after a sixteenth of its slot.

**Test.** `TestASlowFallbackCostsNoLateBlock`, `TestASlowFallbackHoldsUpNoSecondReading`.
