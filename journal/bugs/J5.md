# J5: Tests could fail by chance, or on a small machine

**Status.** Partly fixed. `TestMendingReplacesADeadOperatorBesideLiars` still fails on two cores, and the tests that allow no miss in real time stay as they are.

**Found by** the independent reviews and fault tests of `c99aaf23`.

**How it showed.** `TestMendingReplacesADeadOperatorBesideLiars` waited 60 s for a DKG that takes 63 s on two cores.
Under `-race`, tests of `cmd/splitkey` and one of `base/relay` failed. A fault in `TestACommitteeBehindHomeRoutersFromCreationToExit` was found by reading.

**Cause and fix.** In each case the test was wrong, and not the product. No assertion, fault, workload or seed has changed.

| Test | Cause | Fix |
|---|---|---|
| The mendings, and the replacement of a dead operator | The wait for the set-up's DKG had a limit of a minute. That DKG comes before the first slot, and no promise bounds it | `awaitKeys` keeps the minute, and allows 150 ms of a core for each validator where that is more |
| The committee behind home routers | It ran `doctor` while the operator might not have placed its start | It first waits until that operator is ready |
| The shell of `cmd/splitkey` | One buffer took both outputs, and progress is printed by another goroutine | The buffer has a lock |
| `TestTheSearchForAnAbsentPeerIsSilentAndEndsWhenItComes` | A timer's goroutine wrote what the test then read | A channel hands it over |

**What remains.** With the longer wait, the mending was run once on two cores of a busy machine, at `3ccdea6b`, and failed. Its DKG took 56.5 s, but only 85.67% of the eligible duties landed, and the mender moved few seats.
Its 525 attestations a slot cost 6.2 ms each, which is 3.3 s of processor within a deadline of 1.5 s. So two cores cannot carry it. [It has passed on eight](../evidence/standing-rule.md).
Its load was not lowered, and it does not skip. `workOf` in `e2e/turns_test.go` reckons by operators and not by duties, so it gives this run the room of only some three cores.

`TestAFeeRecipientChangesTwiceAndNoDutyIsLost`, `TestARollingUpgradeMissesNoEligibleDuty` and the scenarios with `everyDutyLanded` allow no miss in real time.
A machine that freezes fails them. They were not seen to fail otherwise, and to excuse a miss would weaken them.

`TestReplacingRescuesACommitteeWithAByzantineAndADeadMember` failed twice while other work overloaded its cores. In the failure that was read, at `dda54b49`, the handovers ran over the edge of its 4 s epoch, and the moved validators lost that epoch.
On quieter cores the steps from the watermark to the certificates took 0.8 s of the 3 s that they have, against 0.9 s at `c99aaf23`, in one run each. The test is unchanged.
Its other failure, "kept its old shares", was the product's: [L28](L28.md). The lost epoch is [M1163](M1163.md). It came again at `cc3e9ee2`, on two cores that three other scenarios and other work shared: the handovers were under way a second before the edge, and 11 eligible attestations were lost.

`TestPoolServeAndStatus` failed once in `make scenarios`, at `aea889bf`: two of four operators reported no beacon node while the chain ran, on slots of one second. Their logs were not kept, so the cause is not proved.
The new scripts ran beside it, and the load average reached 150 on 32 cores soon after. The scripts and the flood of calls now run after the other tests. No test has changed.

The next run, at `eb2858e4`, failed three others: the mending beside liars, the rolling upgrade, and the replacement above. Duties were slow, and a signature check took 1.8 ms; shortly before, the host had withheld 15% of the processor.
The first two had passed at `dda54b49` with the room of 13 cores. So the tests now fill at most 12 cores of any machine. CI then passed.

At `497fee72`, with a load average of up to 235 on 32 cores, `make scenarios` failed six tests. `TestKillsAtEveryStepOfADKG` took the witnesses' calls to each other for the pool's turns, and is mended.
The others passed one run each, unchanged, under a lighter load: the mending beside liars, the rolling upgrade, `TestADKGOnSeveralMachines`, the pool's walk-through and far-and-late.yaml.

At `f5f5700a`, with a load average of up to 218, `make scenarios` failed six tests again: the mending beside liars, the rolling upgrade, both replacements, the pool's walk-through, which ran out of its 8 minutes, and the kills of the pool in a DKG.
In the last, a resharing's steps outlasted its epochs of 2 s in each attempt. [M90](M90.md) was a cause in one replacement, and is fixed. With that fix and a load of some 20, the mending, the upgrade and both replacements passed one run each, unchanged.

At `24c0c96c` the mutant `leave-history-from-the-log` once failed a history in another way than it should, and the output was not kept. Over 1,500 further histories with it did not repeat that. `mutants/run.sh` now prints such a failure.

`make race` crashed inside Go's race detector in two runs of two, once the key manager had more tests in virtual time. Go 1.26 runs the due timers of one bubble in a single context of the detector, from several processors at once.
Those packages now get one processor there.

**Cost.** On under six cores, the largest set-up may take over a minute unnoticed: 158 s on two.

**Tests.** Those of the table. `make race` now runs the relay's and the shell's tests that raced.
