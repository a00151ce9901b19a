# L15: After a takeover, the hot key alone revived a withdrawn stop

**Status.** Fixed.

**Found by** the independent reviews and fault tests of `c99aaf23`.

**How it showed.** A takeover dropped a stop and its withdrawal. A thief of the hot key appended the stop alone, and all shares were erased.

**Cause.** A takeover rolled the chain of mandates back, so the log took any beginning of the dropped ones.

**Fix.** A takeover begins a new chain. `pool apply --dropped` orders no move again that had no sharing. See [the gate](../decisions/takeover-gate.md).

**Cost.** A change of format: a takeover names its kept entry as its previous mandate, and operators of v0.1.0 refuse that, so upgrade them first. Their logs are still read. `pool apply --dropped` needs the guardian, once for each dropped generation if that is offline. Dropped policies, delays, top-ups, rules, changes of guardian and keys given up or freed must be ordered again by hand.

**Tests.** `TestAThiefOfTheHotKeyRevivesNoWithdrawnStopAfterATakeover`, `TestAfterATakeoverTheHotKeyAloneMovesNoKey`, `TestALogWithTheTakeoverOfAnEarlierBuildStillFolds`, `TestAnOfflineGuardianSignsOnceForEachDroppedGenerationOfAllKeys`.

**Attacked.** Broken after a takeover of v0.1.0, worse than at c99aaf23, and fixed again. `pool apply --dropped` no longer appended the stop and its withdrawal, so the hot key could append the stop alone even after it.
That command now first orders the delay that the pool has, which ends the dropped chain. Until then a witness refuses each dropped mandate that it has kept.
Tests: `TestApplyingTheDroppedEntriesOfAnEarlierBuildsTakeoverEndsTheirChain`, `TestAfterAnEarlierBuildsTakeoverNoWitnessPreparesADroppedMandateOrItsProof`, `TestASharingComesBackAfterAnEarlierBuildsTakeover`.
The programs of c99aaf23 wrote a log with two takeovers, as real processes. Upgraded all at once, they read it, but signed nothing until `pool refresh`: a cost of [S1](S1.md). `TestALogWithTwoTakeoversThatAnEarlierBuildHasWrittenStillFolds` keeps that log.
