# M320: Liars' marks took a hop from a far committee's last leader

**Status.** Mended. It broke P4 and P101 of [the promises](../evidence/promises.md), and was in no release.

**How it showed.** `far.yaml` with 480 validators missed 2 of 1,024 duties on seed 121101, where `3fc78cb5` missed none. `scenarios/bench/far-liars-mark.yaml` has that committee alone, with every block as the wait ends.

**Cause.** One honest sighting completes the liars' proof. So they can mark a block that no honest member marks, and a vote for the older head then takes SECONDs.
The budget gives f faulty leaders all the time but four hops. The honest leader needed a fifth.

**Fix.** SECONDs help only later leaders. A member commits without them once less than those four hops is left. That is a step of the model's mixed world, in which agreement holds.

| In virtual time, beside two liars that equivocate | Missed |
|---|---|
| `3fc78cb5`, with no marks | 0 of 3,360 |
| proven marks | 14 of 800. All five seeds failed the audit |
| with the fix | 1 of 3,360 |
| with the fix, and a seconded round that may not outlast its share | 0 of 2,560, on seeds on which the fix alone missed none either |

In the one miss, two honest leaders' rounds ran out during their SECONDs, and the last round began 144 ms late. The fourth row aims at that. It was not taken: it showed no gain here, and can cut an honest round short before a liar's.
A run does not replay exactly, and that seed's one repeat landed all.

**Tests.** `TestAMarkCostsAHopOfSecondsOnlyWhileALaterLeaderCouldFinish` (`internal/core/engine`), `TestACommitAgainstAMarkDoesNotWaitIfNoLaterLeaderCouldFinish` (`internal/core/qbft`), and the mutant `marks-delay-the-last-leader`.
