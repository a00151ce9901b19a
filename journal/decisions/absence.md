# After an absence, a stamp proves only an epoch that no copy can own

[A later decision](one-absence.md) has dropped the two seconds, and counts a cut as an absence.

**Problem.** A keeper's stamp shows that its own workers have not planned. While its worker hangs or is missing, somebody may start a copy, which plans an epoch and is stopped. The worker then plans it again ([S578](../bugs/S578.md)).
Four fixes had each narrowed that: a minute's limit, the end of the stamp at an overdue death, tokens at the peers, and places. They left clones and restored peers, and caused [M1622](../bugs/M1622.md) and [M1853](../bugs/M1853.md). All asked whether a copy *has* run, which nobody can know.

**Decision.** Ask what a copy *could* have planned. Its start is not proven, so it owns only the epochs after its start epoch. It starts two seconds into the absence at the earliest. So the worker notes, at each step, the epoch in which that moment would lie, by the slowest of its clocks. After an absence, the stamp proves only a start in that epoch or before.

- A copy can hand a key over in any epoch. So an absence ends every kept pass of the start check.
- A TPM that has a stamp can prove the copy's start. The keeper's stamp then counts for nothing, and the TPM alone tells.
- The stamp leaves the page as the absence is noticed. A worker that dies before its start is placed would otherwise hide the absence.

| Option | Of the 7 keeper scenarios of `TestProvenStartsLoseOnlyTheTimeAway` | Verdict |
|---|---|---|
| Tokens from 2f members, as before | 7 | Slashes beside a clone, or restored peers |
| Tokens from 2f + 1 | 6, in an earlier trial | Restored peers still break it |
| Any absence over 2 s is a reboot | 5 in that trial, and the other two land 41 to 42% | Sound. It also loses the proof for a hang in mid-epoch, or a slow restart |
| **The epoch that no copy can own** | **7**, and the 4 with TPMs | Taken |
| That, and no unproven start owns an epoch that begins within 2.5 s | not run | It would need no assumption at all. But it narrows the promise for every reboot, and a longer form failed two fault scenarios. A copy on v0.3.1 would not keep to it |

**What is assumed.** Nobody starts a copy within two seconds of the worker's death, or of when it was due to wake. That is more than the third option assumes, which breaks only if the copy also *stops* within those seconds. With right clocks, the window that can do harm is a copy's launch within 1.25 s of an absence that begins in an epoch's last 2 s.

**Wrong guesses.** The first form ended the keeper's stamp beside any TPM. A TPM is blank while the chain finalises, so its owner would have lost a proof that others keep. The first form also went by the wall clock, which may be two seconds ahead with no veto.

A second reader found a hole beside a TPM, and showed it on real processes (S2200). While the chain finalised, the TPM stayed blank through a copy's plans, so a worker that woke and stopped put its stale stamp there. Each worker now has a random blank of its own, so a copy's first plan changes the cell. That costs one write of the TPM for each start. The model leaves out how a twin is noticed, and so missed it.

**Cost in duties.**

- An absence over an epoch's start that began over two seconds before it is now [M14](../bugs/M14.md). Before, it was proven for up to a minute. No scenario of that test has one, and its two long absences begin 0.9 and 1.5 s before the epoch: with an earlier beginning they would fail as under the third option.
- An absence of over two seconds is now [M942](../bugs/M942.md) and [M185](../bugs/M185.md), as a reboot is. `TestAWorkerThatIsBackLateAtAHandoverCostsNoEpoch` lands 31 of 36 duties, and is marked. A `splitkey restart` that takes so long counts too.
- Gained: a move waits for nobody, a start after an absence does not wait a second for tokens, and a hang of any length within one epoch keeps the proof.

**Deleted.** An operator's own tokens, places, both waits, the concern `peers_unheard`, the minute's limit, the rule of the overdue death, the worker's standing in for an old keeper, and `model/chainlog/failovers.go`.
A peer of v0.3.1 holds back its votes until its token is answered, and a false answer would make us one of its liars. So we still hold its tokens, in `peers.tokens`. It keeps S578, and cannot be shown a copy of itself that runs this release.

| Test that demanded the unsafe rule | Now |
|---|---|
| `failOver`, behind three tests: a worker that is missing for 6 s on each side of an epoch's start is proven | Its successor comes at once. `TestOnlyAnAbsenceThatBeginsAtAnEpochsVeryEndIsProvenInTheNext` has both sides of the bound |
| `TestWhichStartsAreProven`: so is one that is away for 18 s before it | Those two cases want no proof. The cases that show other causes now lie within an epoch, so the absence does not hide them |
| `TestTheKeeperForgetsOnceItsOperatorMayHaveBeenGivenUp`, and three cases of `TestTheKeeperForgetsAtEachSignOfASnapshot`: a full proof for a minute | `TestAfterAnAbsenceTheStampHoldsOnlyUpToAnEpochAndKeepsNoPass` |
| `TestKeepersAndTPMsProveTheStartsOfAWholeCommittee`: the keeper proves long absences beside a TPM's stamp | The TPM does, and every possible duty must still land. `TestKeepersAloneProveTheStartsOfAWholeCommittee` has the keeper's part |
| The lab's audit: duties are owed after any absence of a worker of up to 50 s | They are after one of any length that no copy can use. `TestAnAbsenceIsOwedOnlyAnEpochThatNoCopyCanOwn` |
| `TestAWorkerThatIsBackLateAtAHandoverCostsNoEpoch`: a pass outlives 43 s of absence | Unchanged, and marked as M942 |

**Model.** In `model/keeper`, two living keepers take turns. The controls `outlivesWorker` and `awayBesideTPM` each give a double vote. The model has epochs and slots, so the arithmetic of the two seconds is only argued, and tested.
