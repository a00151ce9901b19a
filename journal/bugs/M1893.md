# M1893: one seconded verdict kept a returning member from voting without finality

**Status.** Fixed. The fix of [C1881](C1881.md) had caused it. Case: seconded-pass-stops-a-key-without-finality.

**Found by** an outside tester.

**How it showed.** A member had missed an import's check, and returned while nothing was justified. Two others had passed the key on this release, and one on v0.3.0. It refused every vote, so one dead member stopped the key.

**Cause.** A seconded verdict names no least source, and that overrode the f + 1 verdicts that did. It could also end the check before the last of those had come.

**Fix.** If f + 1 firm verdicts name a least source, the highest of those counts. Seconded verdicts end a check only four slots after its first verdict.

**Cost.** A member that needs seconded verdicts waits up to eight slots longer. If the others come later than four slots, it takes the high bound, which is the cost of [S1720](S1720.md). A first draft of the test met that, since its member had no new link to greet it.

**Test.** `TestASecondedVerdictRaisesNoLeastSourceThatFPlus1OthersName`.
