# L3202: the fork dropped an outside consolidation that the check had passed

**Status.** Fixed. Found by an outside tester (a model). Case: izar-drops-stake-that-was-brought-in, and check-passes-a-dropped-outside-consolidation.

**How it showed.** The plan made the heir of outside validators a source. The fork exited all that was coming in.

**Cause.** A pending source counted only if a list named it.

**Fix.** [The one forecast](../decisions/one-forecast.md) counts each source that has its target's withdrawal address, and gives it a verdict.

**Cost.** `check` lists more validators.

**Test.** `TestAnOutsideConsolidationCountsAtTheForkWithNoList`, `TestDrawnPoolsPassTheCheckOnlyIfAllStakeCrosses`.
