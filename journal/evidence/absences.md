# The absence rule: its costs, and the tests that it changed

This is the evidence for [the rule](../decisions/one-absence.md), and for the fixes beside it. Each figure is one run, before on v0.4.0.

## Duties

These are possible duties that landed, in virtual time.

| Scenario | Before | After |
|---|---|---|
| The 86 fault scenarios that run there, each alike | 9,935 of 10,339 | 9,935 |
| `away-two-slots`, where only the worker is killed | 414 of 414 | 174 |
| `pause-without-finality`, where only the workers are paused | 405 of 405 | 165 |
| Two of four are isolated for 1.8 slots over an epoch's start | 140 of 140 | 116, and the audit fails |
| The same without finality | 140 of 140 | 84: no attestation until a vouch |
| The same as a partition, so that the two hear each other | all | all |
| Two lose their uplinks for 3 s over an epoch's start, without finality | all | all |
| One is dead, and the other three's nodes are down from 1.2 s before an epoch, for a slot | all | all |

The last five are a tester's (a model's). So a cut of over f members that begins before an epoch's last slot, or that leaves them no node for over a slot, costs what a reboot does. So does such a cut of one member beside a dead one. The scenario format does not excuse those duties. Under Izar, any cut that outlasts its slot also costs the leaves, which is [M1160](../bugs/M1160.md). A cut of at most f members beside healthy others has cost nothing in any scenario. storm.yaml was not run.

That tester has measured four more costs, as all duties that landed. None is mended.

| Scenario | Before | After |
|---|---|---|
| Beside a dead member, a process is launched 3.4 s before an epoch, and its slow disk takes over 2 s to open. It is unheard meanwhile, so its start moves into that epoch | 160 | 127 |
| A restart 0.6 s before an epoch, while all nodes are 3 s late | 155 | 127 |
| Beside a dead member, all nodes are down for 1.3 slots over an epoch's start, without finality | 155 | 90, until a vouch |
| Two blips in a row | 160 | 122 |

## Work

By the budgets' tests, an idle operator has 2.25 frames and 3.3 datagrams a slot, where it had under 0.3 and 0.37, and wakes 11.6 times, where the budget was 10.2. A duty of that test has 31.4 frames and 37.1 datagrams, where the budgets were 29 and 33.7. The budgets rose to 2.35, 3.5, 12.2, 33 and 39.5, and by 50 allocations a slot. The CPU was not measured, and no large network was run.

## The cases, on real processes

| Case | With its trigger | With `--control` |
|---|---|---|
| quick-failover-votes-twice, quick-failback-votes-twice, cut-off-worker-plans-its-copys-epoch | pass, also after [M3010](../bugs/M3010.md) | pass |
| vouch-ignores-a-peers-later-vote, upgrade-garbles-the-peers-tokens | pass | pass |
| proven-restart-forgets-the-peers-clocks, clocks-ahead-outlast-a-failover, restart-binds-keys-that-never-voted | pass | not run |
| cut-off-site-signs-twice-at-a-leaf and its three siblings | not run by the author | not run |

On v0.4.0, `TestNoFailoverGivesConflictingPartialsOrUsesALeafTwice` fails in 14 of its 24 draws, and in six of its eight ways. A hang that ends in a kill, and a snapshot, pass there. Its snapshots have no memory of their own: the original is paused with its monotonic clock, and a copy runs.

## Views that rest on half-full slots

To delete them would let no abandoned fork deceive an honest node's member: [S1342](../bugs/S1342.md). With `Busy` always false, `two-restarts-without-finality` lands 35 of 50 possible duties and fails the audit, and `cut-off-then-restart` lands 171 of 387. Both land all today, and two other scenarios without finality lose nothing. So any two reboots would stop a committee for as long as nothing finalises. The views stay.

## Tests that were changed

A second reader (a model) has read each of these.

| Test | Why it was wrong | Now |
|---|---|---|
| The keeper's forms of `away-two-slots` and `pause-without-finality` | They demand a proof for an absence from before an epoch | Unchanged, and marked as [M14](../bugs/M14.md). `TestAbsencesThatNoCopyCanUseLoseOnlyTheTimeAway` runs both with the absence on the safe side of each bound |
| `TestOnlyAnAbsenceThatBeginsAtAnEpochsVeryEndIsProvenInTheNext` | The same | `TestAnAbsenceIsProvenOnlyInTheEpochInWhichTheWorkerWasLastHeard` has both sides of both bounds |
| `TestKeepersAloneProveTheStartsOfAWholeCommittee` | The same | Its absences lie within the bounds |
| The audit's rule for proven starts | The same | A long absence is owed if its epoch was 0.5 s old. The eligible duties are as they were |
| The two budgets | The hail is new work | As above |
| Two stand-ins for v0.3.1 in `reservation_test.go` | They hail, and announced no answer | They announce the hail alone |
| The test of v0.3.1's tokens | It had v0.4.0's layout | Renamed, beside a true one |
| Two views of a member whose frames go nowhere | It is now fenced, and its return is a start | They expect that |
| `TestAPeerThatIsASecondAheadCostsNoSlot` | That second was the hole | A second between two healthy clocks is free. A peer that is a second ahead of the true time can cost a start's slot |
| `TestAMemberWhoseClocksAreAllBehindPlansNoEpochThatItsPeersHadReached` | It passed on a view of too early an epoch | The member stays fenced while its node shows no block |
| The rig's `startBlind` | It gave a view when the peers' clocks moved the start | It gives none |
