# C3405: a member that came late to an import's check called its own committee a doppelganger

**Status.** Fixed. Case: own-votes-are-called-a-doppelganger.

**Found by** an outside tester (a model).

**How it showed.** One member's execution node was down during the check, so it could not pass. The other three voted, and the pool's status said that the key was live elsewhere. Once one of them had died, nothing voted again.

**Cause.** The member dropped the others' verdicts while its log was stale, and took each vote since its start for a sighting. Only 2f + 1 verdicts overrule one.

**Fix.** A vote that may be the committee's own now only keeps the member from passing by itself. It is reported after five slots, unless the member has had verdicts that would end its check. That also covers a member whose node or process returns before the verdicts do. A vote in the first two epochs is reported at once, as before.

| Other rule | Why not |
|---|---|
| f + 1 firm verdicts overrule a reported vote | One member has passed, one lies, and the old client has come back. The owner has been told that the key is refused: the control `firmOverrule` |
| One verdict explains a vote | A liar could hide any later vote: the control `oneVerdictCalms` |
| Report nothing until 2f others have answered | A sighting would be lost at a restart whenever peers are down |

**What is left.** A member that has a stale log, and hears no peer for five slots after the vote, still reports it. It then needs all three verdicts, as in [S1620](S1620.md).

**Cost.** A vote after the first two epochs is reported five slots later. One that follows an honest member's pass is not reported by a member that holds f + 1 verdicts: with a fresh log, that member would have passed already.

**Test.** `TestAMemberThatComesLateToACheckKnowsItsCommitteesVotes`, of which one case of four failed before, and `model/latecheck`.
