# M3602: `--can-stop` counted on a fellow whose node was stuck

**Status.** Fixed.

**Found by** an outside tester (a model). Case: can-stop-counts-on-a-stuck-fellow.

**How it showed.** Three blocks after the fault a member heard yes, and no vote landed once it had stopped.

**Cause.** A peer judged its own head by its age, and allowed four empty slots. Nobody compared the heads.

**Fix.** A profile names its head once that is two slots old. The asker counts on no peer whose named head is two slots behind its own.

**Cost.** Two more profiles to each peer for each run of two empty slots. The last yes can still come two to three slots after the fault, and five beside a fellow on v0.4.0.

**Tests.** `TestAStopWeighsEachCommitteeThatMaySign`, `TestAnOperatorNamesAHeadThatMayBeStuck`.
