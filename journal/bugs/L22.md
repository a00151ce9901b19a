# L22: a takeover of v0.1.0 leaves a withdrawn stop open, and only the dropped entries say so

**Status.** Fixed. No takeover that this release drafts was affected. By reading, c99aaf23 had this too.

**How it showed.** A takeover in the form of v0.1.0 kept a stop, and dropped its withdrawal. The pool lost the dropped entry, and every operator lost its `pools/` folder.
`pool resume` then carried out the stop with the hot key alone, and all four members erased their shares. With only the operators' `.dropped` files lost, it still refused.

**Cause.** Such a takeover closes no move, so that both releases read one log alike. Only the commands hold its open moves against the dropped entries. By our reading, a thief of the hot key with a program of its own need not wait for those to be lost.

**Fix.** No witness prepares the sharing of a stop that was opened before the last takeover. Commands refuse until `pool apply --dropped` has withdrawn it. While entries may be unseen, that withdraws the other open moves too, and a file from before such a takeover needs evidence.
For a stop, that is the rule of `dropped.pml`, whose control `MOVES_STAY_OPEN` is this bug. The log folds as before.

**Cost.** Such a stop must be ordered again, with the keystore. Against a thief of the hot key it holds once f + 1 honest witnesses run this release.

**Tests.** `TestAnEarlierBuildsTakeoverClosesAStopWhoseWithdrawalIsLost`, `TestNoWitnessPreparesAStopFromBeforeAnEarlierBuildsTakeover`, `TestAnEarlierBuildsTakeoverEndsItsOpenMovesWhileEntriesMayBeUnseen`, `TestAFileFromBeforeAnEarlierBuildsTakeoverNeedsEvidence`, and a mutant.

**Attacked.** By running `TestAPoolThatAnEarlierBuildTookOverLongAgoIsNotStuck`: a pool whose former witnesses are gone still creates, refreshes and replaces. Its imports take the flag for good.
