# W3208: the check passed a target that had no room at the fork

**Status.** Fixed. Found by an outside tester (a model). Case: check-ignores-unswept-stake, and check-passes-consolidations-over-the-cap.

**How it showed.** The fork exited a source.

**Cause.** The forecast took the sweep as done, and held no pending consolidation against the cap. By reading, a consolidation could also crowd a registered source out.

**Fix.** [The one forecast](../decisions/one-forecast.md) counts the real balance once the fork has a date, and fills a target in the fork's order. The plan names the cap that is needed, and `register` lowers none under a pending consolidation.

**Cost.** With rewards, a full target has 255 validators and not 256. 40,000 still need 157 keys.

**Test.** `TestWhatTheSweepMayNotReachTakesRoom`, `TestAnOutsideConsolidationCountsAtTheForkWithNoList`, `TestAConsolidationCrowdsNoRegisteredSourceOut`.
