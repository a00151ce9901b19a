# Changed tests of the pool, the nodes' clients, the engine and the runner

**2027-01-10 · from d90cb138 · model-labelled**

A second reader, a model that wrote none of these changes, read the diffs of the tests and mutants in `e2e`, `cmd`, `pool`, `eth`, `base`,
`lab/{virtual,chain,sim}` and `core/engine`, and compared the names of all tests. Each name that has vanished is in its author's list, by name or by its file.
The retirement, the rules of signing and the assumptions are in [changed-tests-signing.md](changed-tests-signing.md). A verdict is by reading, unless it says what was run.

## Weaker

The two repairs have had no second reader.

| Test | What it has lost | Now |
|---|---|---|
| `TestEverybodyIsToldThatANodeRefusesLiveness` | It wanted `pool status` to fail, and now wants a warning. That is right for a key that the chain lacks. But no other test held the verdict on an import that members cannot check | **Repaired:** `TestAnImportThatIsNotCheckedIsAnAlarmOnceItIsActive`. It fails if an active key gets the new excuse |
| `TestRealTekuRefusesARepeatedEnvelope` | Its mock was wrong to take a GET for a submission. But GETs then had no bound | **Repaired:** at most one GET by root for each refusal, and the mock must refuse some. Run: 60 POSTs of 15 envelopes |
| The simulation's `missed`, in each third seed | The probe of `overslept` advances every task, and its work is sent. Where an excuse holds, it helps the engine as nothing does in a real run. One excuse covers any agreed task with a deadline, after any frame: 278 times in CI's 1,400 seeds | Left, since the probe has found two faults. Run: CI's 466 probed seeds all pass with no probe too |
| The simulation's `overslept` | dc848c00 widened its slack for blocks from 5 to 40 ms, in the commit that mended seed 10000000079. Its author's list lacks that | Left: the check is new. Run: with 5 ms, CI's 33 probed seeds of that range pass, that one too |
| `TestAnOldFallbackHidesNoForkOfADeadNode` (W1865) | It has a stuck node after the fork, where it had a healthy one before. The dead node no longer knows any fork | Left: nobody can read a dead node. **Before** a fork, an old fallback still hides its date, which is the case that the marked test had |
| `TestRecordsLandThoughAReorgMakesThemTheirLanesFirst` | It has a second node | Left: the price of L631. With one node, `TestAVoidRecordIsNotPaidForAgainOnOneNodesWord` wants the refusal |
| `eachLie`, `TestALieAtEachStepIsCaught…`, and each test that uses rapid | CI draws the same cases in every run | Left: seeds are fixed by design. `make soak` gives rapid a new one, but the flipped bits never change |

## The four bugs whose marks are gone

| Bug | Verdict |
|---|---|
| S1892 | Fixed for a key that votes: `TestAnOpeningThatLacksAStopBringsBackNoKeyThatIsLiveElsewhere` has its old body. For a key that rests it is an assumption on `--stopped`, which the README states |
| S1621 | **Out of reach, and not changed.** Run: the deleted `TestAnImportThatV030HasDealtToThreeOfItsMembersStaysRefused` still fails. It takes three members on v0.3.0, and an import that was dealt before the fourth upgraded. Rightly retired with that release. `TestAnOperatorChangesNothingForAnEarlierPoolProgram` holds the gate |
| W1423 | **Relabelled.** `TestFoldersWithTheirOwnStoresKnowEachOthersWithdrawals` demanded what cannot be known, and is rightly retired. The second folder still says `"new": true`, so a script that reads only that field still sends twice. `novelty` and the manual now say what it means |
| W1542 | **Relabelled.** So did `TestAnotherWalletsFirstDepositsAreNew`. The first file still has `"new": false`, now with `"novelty": "unknown"` |

## The others

| Verdict | Tests |
|---|---|
| Stricter | `TestInDrawnOutagesThePoolsViewsAgreeWithTheChain`: one exact state as before, worked out from who was killed, and `unknown` in fewer cases |
| Stricter | `TestNoImportIsOrderedToMoreThanFOutdatedMembers`: a second import too |
| Stricter | `TestWhenAPoolMayMigrate`, `TestAPoolMigratesWithoutAtMostFWitnesses` and the mutant `migrate-beside-an-outdated-member`, for `TestAHaltWaitsForTheMembersThatAnswerToUpgrade` |
| Stricter | `TestScriptAFleetOfTheLastReleaseUpgradesOneByOne`, for `TestScriptAPoolOfTheThirdReleaseUpgradesOneByOne` |
| Stricter | `TestEachTagKeepsItsLayout`, for `TestFramesChangeOnlyWithTheVersion` |
| Stricter | `TestASnapshotWritesNoFreshDepositForAStakedKey/stuck_node`: no deposit at all |
| Stricter | `TestAPublicNetworkGetsNoOverwriteNearTheFork`, `requests-and-izar.sh`, and the dialects of `lab/chain` |
| Stricter | `TestAnotherWalletsFirstDepositsAreExplained`, `TestACustomerThatTheEarlierReleaseHasErasedIsNotPaidTwice`, `TestAnEarlierReleasesRevocationMaySpareALaterKey` |
| Stricter | With no mark and the same body: `TestAnOnlyNodeThatForgesALackOfGasCostsNoSecondPayment`, `TestAnOldFirstNodeHidesNoForkOfAFallback`, `TestASaleThatIsCalledOffPutsNoAccountInDoubt`, `TestAReloadKeepsTheLastExecutionNodeWhileNoBeaconNodeAnswers` |
| Stricter | `ifma`'s three tests of the toolchain, which now heed its exit status |
| As strict | `TestThePoolSeesEachCase` and `TestPoolPageShowsEachCase`, "not deposited": they had demanded the false alarm. `TestPoolPageInAnOutageWithHostileNames` |
| As strict | `TestAnEarlierReleasesDraftOfAUsualTopUpIsDraftedAgainAndNew`, `TestADraftOfPartOfATopUpCallsNoDepositNewTwice`, `TestThePayoutsAskAboutAnAccountThatBeganBeforeItsSaleWasEntered`: each wants a refusal where it wanted a guess |
| As strict | `TestAnOpenImportIsNotDealtToMoreThanFOutdatedMembers`, `TestNoChoiceSeatsASilentOperator`, `TestAMoveOnAnotherBranchPutsItsKeyInDoubt`, `TestScriptAPoolFinishesWhatTheThirdReleaseHasLeft` |
| As strict | `TestAVoidRecordIsPaidForAgainOnlyIfNoNodeDisputesTheLog`, `TestBusy`, `TestSparseHeadBorrowsNoBlocksOfAnotherBranch`, `TestANodeVouchesOnlyForAPayloadThatItHasValidated`, `TestTheTableTakesConstantTime` |
| As strict | `TestARollingUpgradeMissesNoEligibleDuty`, `TestSampleMarks`, `TestTheBlockIsNamedIfFPlusOneMembersHaveItWhenTheWaitEnds`, `TestMembersMarkOnlyABlockThatFPlusOneOfThemHaveEarly`, and the tests that moved to `core/proposal` |
| As strict | The mutants that follow moved code. `head-taken-for-final` and `earlier-revocation-means-all` plant the same fault elsewhere |
| As strict | The 13 tests that moved to virtual time: but for the wrapper, no line differs |
| As strict | The simulation's two excuses for preferences, in Izar's first epoch and while lanes recover. Neither can hold in an older range |
| Retired with v0.2.0 | `earlyvoters_test.go` with M151 and `signs-a-false-concession`, `TestThinUplinksLandABlockBesideMembersThatKnowNoShortfall`, `TestMarksLandEveryDutyBesideALiarAndAMemberThatNeverMarks`, the seeds' members that never mark, `TestAFrameThatAPeerQueuedBeforeItsLinkIsNoLie` (v0.3.1 writes none of those tags) |
| Retired with v0.2.0 | `TestAPolicyWaitsForTheOldMembersThatACommitteeNeeds`, `TestTheStatusOfAMigratedPoolAsksAnOldMemberToUpgrade`, `TestStepsOfVersion4AreStillRead` |
| Retired with v0.3.0's pool program | `TestTheStoreKeepsNoOrderOfAnOutrankedTry`, `TestALateSwitchLeavesAnEarlierReleaseNoRivalToMake`, `TestAnEarlierCopyOfTheStoreLeavesAnEarlierReleaseNoRivalToMake` (L1641), `TestTheEarlierReleaseKeepsTheNotesAndSeesTheSameCustomers` |
| Retired with v0.3.0's worker | `TestAnUpgradeIsRefusedUnderAPausedKeeper` (`TestNoRestartBeginsBesideAPausedKeeper` stays), `TestAnUpgradeWithNoProcIsCheckedByTheWorkersFlags`, `TestAnUpgradeWithNoPasswordFileIsRefusedForADamagedVault` (M1840) |
| Retired with their code | `TestOnlyASlotWithManyTasksRestsBetweenSweeps`, `TestASkipForWantOfVectorsThatAreThereFails` |

The lab now deals its keys with a firm pass (ece7604d). That changes the workload of each scenario, so the CPU that it saves is no gain of the product.

## The runner

- Run: `testrun -list` with the arguments of CI's stages names every test function of the main module. `make contracts` runs the twin's.
- Run: each test that the race detector had, and that still exists, is still in `make race`.
- It runs nothing twice after a failure, takes no cached result, and fails a process that leaves out a test.
- The flags of the long targets are the same. No scenario file has changed.
- The guard against a hung process is an hour, where some had 30 minutes. A slow test has a process of its own, mostly with fewer threads, so races have less room there.

## The outside testers' fixes, up to 3ecc24e2

They add tests and marks, and change no test's demand. `TestOneNodeUnderTwoURLsCountsOnce` has moved to `eth/beacon`, and the mutant
`proof-of-the-bids-own-payload` follows its line: both are as strict.
