# W1204: `pool izar check` passed a consolidation that the fork dropped

**Status.** Fixed. Found by a tester. Case: check-passes-a-dropped-consolidation.

**How it showed.** A validator's consolidation was pending, and the plan made its target a source. The check passed, and the fork held 32 of 96 ETH back for 2,048 epochs.

**Cause.** Each validator that was leaving counted as well. But the fork finishes a pending consolidation only if its target has a key of its own.

**Fix.** Such a validator has the fate `consolidation_dropped`, and the plan gives its target a key. Near a public network's fork, `pool request consolidate` wants that key registered first.

**Cost.** One more leanXMSS key for each such target.

**Test.** `TestAConsolidationThatIsPendingAtTheForkGetsATargetWithAKey`, `TestNearAPublicForkOnlyARegisteredTargetTakesAConsolidation`.
