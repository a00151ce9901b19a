# J3: The project's judges excuse these bugs

**Status.** Fixed for `make histories`, which now begins at seed 2,000,001. Lower seeds keep their meaning, since mutants name them: they have no clearing, and still excuse lost signing limits.

**Found by** the independent reviews and fault tests of `c99aaf23`.

**How it showed.** The project's judges passed `c99aaf23` while it could slash, because they excused some bugs or never drew them.

**Cause.** The simulation had `succession.excuses`, which even skipped the check for slashing (S1), `failedAfterGoAhead` (M4), `membersFor` (M1) and `mayBeLockedOut` (M8).
The histories had `caseTooManyForgot` (S1) and `caseImportedTwice` (S9), and their operators had no clearing. The lab's liars told none of the lies of C1, C5 and M5.

**Fix, in the histories.** All kinds take turns, and four of ten are new: whole committees go back to old disks after moves, second dealings, second imports, stops and takeovers.
The operators ask the witnesses with the product's code, and the witnesses catch up. Any number of whole disks go back, a witness's too. The pool's store is damaged. A member that was told of a successor is judged alone, and without its clearing.

`twins_test.go` has the only excuses for a second committee:

| Excuse | Holds only if |
|---|---|
| [S26](S26.md) | over f witnesses have lied or lost the watermark's entry, or the entry that replaced them, or a takeover has replaced them. And no operator that ran through the member's hearing had it |
| [S28](S28.md), a fork | over f + 1 witnesses have lied or lost votes in that place, or over f after a `pool gone`. What came before the fork is judged |
| S28, a takeover | over f witnesses have lied or lost votes for the dropped entry that gave the key its members |
| `--risk-slashing` | the staker gave it for that key |

With a fix taken out, these histories failed:

| Taken out | Failed |
|---|---|
| [S1](S1.md): the doubts | 2 of 20 |
| [S2](S2.md): the stop two generations behind | 4 of 30 |
| [S3](S3.md): the wait for a fuller import, and both ways by which a member gets it | 3 of 40 |
| [S8](S8.md): the stop after an earlier watermark | 2 of 30 |
| [S9](S9.md): the gate's second rule | 3 of 30 histories of takeovers |

Those of S1, S3 and S9 were run before the draws had their last form. In the product the histories found [M75](M75.md), [M76](M76.md) and [W65](W65.md).
After those fixes 2 of some 2,100 histories failed. Both were mistakes of the judge: [J9](J9.md). 10,000 were not run.

They leave out the clearing by fellows and by a vouch, which `TestDrawnOldDisksSignBesideNobody` has. They never restore the guardian's notes, so they need no excuse for [S31](S31.md). Nor do they resume snapshots.

**Fix, in the simulation.** It plays the witnesses, and its members need a clearing. It has no pool, so it has no imports, takeovers or second dealings.

- `succession.excuses` covers only a promise that its pool has stretched further than a key manager allows: one for a later epoch than the next, or one under the certificate's epoch. The mutant `a-start-clears` shows that it finds S1.
- `mayBeLockedOut` excuses only a validator for which 2f + 1 members, liars included, have planned with the higher source, so that a signature may exist. Seed 7000000023 is such a case. With [M8](M8.md) planted again, seed 7000000185 failed.
- `failedAfterGoAhead` is gone. The simulation also requires the large blocks that the audit excuses beside a liar, and its liars tell M5's lies.

The audit's exit code follows the scenario format, which exempts first slots (W2). It lists an old or unknown target of such a slot beside its verdict.

**Cost.** A history takes about twice the CPU.

**Tests.** `TestOneHistoryOfEachKind`, `TestTheJudgeCallsNoHonestMemberFaultyForALostLimit`, `TestTheJudgeExcusesNoBlockThatWasLostWithItsLeader` and `TestATargetThatIsNoBlockIsReportedInAnEpochsFirstSlotToo`.

**Attacked.** By reading, two excuses are somewhat wider than their rows, and were left so. One word that a witness is gone lowers the margin of every later place in that history, also the word that `pool replace` implies.
And "S28, a takeover" takes any dropped entry with a sharing of the key, not only the one that gave it those members. Each still needs over f faulty witnesses in one place.
