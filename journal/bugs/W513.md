# W513: a node whose final block stood still was not passed over

**Status.** Fixed.

Case: stale-final-block-passes-doctor

**Found by** an outside tester.

**How it showed.** Blocks paid the old fee recipient 18 epochs after a change, beside a healthy second node. `doctor` said ok.

**The cause.** The reading stopped at the first node with a fresh head, and `doctor` checked only the head's age.

**The fix.** A final block that is over four epochs old is held against the beacon node's checkpoint. If it lags, or no beacon node answers, the next node is asked. The status and `doctor` name a node that lags. While the beacon node agrees that nothing finalises, the first node stays, since a fallback's false final block would be kept for good.

**The cost.** Without finality, two small requests to the beacon node in each epoch, for each pool. A node is passed over some three epochs after its final block has stopped.

**Tests.** `TestAFallbackStandsInForANodeWhoseFinalBlockStandsStill`, `TestNoFallbackFinalisesWhatTheBeaconNodeHasNot`, `TestAStaleFinalBlockIsBlamedOnItsNodeOnlyIfTheChainFinalises`.
