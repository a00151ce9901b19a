# M741: a slow fallback node delays a late block

**Status.** Open. Found by an outside tester. Case: slow-fallback-delays-blocks.

**How it showed.** With fallbacks that answer in 400 ms, 0 of 10 blocks that were built at 3.8 s were sent, against 9 of 10.

**Cause.** The fix of [P851](P851.md) asks for the nodes' word before it signs, and that reading waits 250 ms for each other node's clock.

**Fix.** Not tried. The first word of sync should count without the other clocks. That touches the clocks' veto, so it needs its model. We kept P851's fix, since to sign on an optimistic node is worse.

**Test.** `TestASlowFallbackHoldsUpNoSecondReading`.
