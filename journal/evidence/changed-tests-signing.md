# Were the tests of signing weakened when the old programs were retired?

**2027-01-10 · from d90cb138 · model-labelled**

**Result:** Yes. Most of that is the stated price of a fix, or of an assumption. Five tests had lost more than their change needed, and one new test passed without its fix. Those six are repaired, and **the repairs have had no second reader**.

A model that had written none of the changes read the difference in the tests, mutants and models of recovery, the slashing guard, the keeper, the start check, the logs, imports and `lab/released`, in `lab/audit`, and in `docs/safety.md`.
A verdict was only read, unless it says what was run. The deleted tests of leases were judged by their names and their rule, and not each by its body.

## Weaker, and repaired

| Test | What it had lost | Now |
|---|---|---|
| `TestSharesThatAnEarlierReleaseHasMigratedAreInServiceFromTheStart` (new) | It passed 10 of 10 runs without the call of `carryShares` before the engine opens: the background's first look came in the same instant | It reads the vault before any background work. Without that call it fails |
| `TestNoRestartRestoreOrVouchRevivesAKeyWhileItsLogLoads`, and the case with no execution nodes of `TestNoRestartRestoreOrVouchRevivesAHaltedKey` | No vouch passes a start any more, so no key signs there, halted or not | Both read the vaults too. With an opening that carries a halted key, the first fails by that check alone |
| `TestAnOpeningThatLacksAGeneratedKeyBringsBackNoFormerMembers` | The other keys needed 4 votes of 5, and no block | They need every vote and block again, and have them |
| `TestAWorkerThatIsBackLateAtAHandoverCostsNoEpoch` | It passed, and is now marked M942. That is S578's price: a copy can hand a key over during those 43 s. But the mark takes any loss, even a key that never signs again | It stays marked. `TestAWorkerThatIsBackLateAtAHandoverCostsOnlyOneEpoch` bounds the loss. Four short absences that were tried pass with no kept pass, so they were left out: `TestCrashedWorkersSignOnWhileTheirSwitchIsOverdue` fails without one |
| `TestAnImportThatV030HasDealtToThreeOfItsMembersStaysRefused` (S1621, deleted) | **Put back, it still fails.** The gates keep a new deal from such members, but not one that v0.3.0 had made before the upgrade. What is left falls under the assumption that an imported key runs nowhere else | `TestItTakesThreeOldVerdictsToOverruleASighting` pins the edge. It fixes nothing |

## Weaker, for a reason

| Test | What it no longer demands | Why |
|---|---|---|
| `audit.isProvable` | **It excuses more:** a worker's absence of up to 50 s that begins over 1.5 s before an epoch and ends in it, or in the second before it. It owes more after a longer one within one epoch | S578. The manual's bound is 2 s, so half a second of its promise is not judged. The excuse also reaches each run that spares its keepers. No file in `scenarios/` has changed, and `TestProvenStartsLoseOnlyTheTimeAway` still wants every possible duty |
| `TestWhichStartsAreProven`; `failOver`, behind three tests; `TestTheKeeperForgetsOnceItsOperatorMayHaveBeenGivenUp`; `TestTheKeeperForgetsAtEachSignOfASnapshot`; `restart-without-a-person.sh` | A proof after such an absence | The same. Both sides of the new bound are tested |
| `TestKeepersAndTPMsProveTheStartsOfAWholeCommittee` | That the keeper gives two of the proofs | The same. The duties are unchanged, and `TestKeepersAloneProveTheStartsOfAWholeCommittee` has the keeper |
| `TestAKeySignsAgainAfterARestoreToTheTimeOfItsCheck`, `TestARestoreOfAllMembersChangesNoVerdictOnAnImport`, `TestAMemberThatHasLostAnImportHoldsUpNoCheck`, `TestAMemberThatHasLostItsOnlyKeyHoldsUpNoCheck` | That the key signs with no second import | S961. Their successors demand that it signs after one |
| `TestOneVouchStartsAChainThatRestartsUnderIzarHaveStopped`, `TestAProvenStartEndsAVouch`, `TestAVouchNeedsAViewOrTheFlag` | That a vouch ends a stop, and is refused with no view | S1345: it passes no start check. Only other proposers' blocks now end M250's stop |
| `TestScriptAPoolOfTheSecondReleaseMigratesThroughKills`, `TestScriptAPoolOfTheFirstReleaseMigratesAfterAllHaveUpgraded`, `TestScriptAPoolWithATakeoverRestartsHalfUpgradedAndMigrates` | Duties before the migration. The last has lost its power cut too | The retirement. `TestScriptAPoolMigratesOnTheLastReleaseAndThenUpgrades` has the way with no downtime |
| `TestAnOldDiskWhoseClocksAreAllBehindVotesOnce` | It lost its mark by gaining two peers with right clocks | That is the fix. The rest is below, or still marked S1343 |

## Marked tests that gave way to an assumption

Each is weaker by design: the old test wanted no harm, and the new one shows it. **None of these bugs is gone.** [The decision](../decisions/assumptions.md) says so, and `docs/safety.md` states each assumption.

| Deleted | Its successor |
|---|---|
| `TestATPMThatIsRolledBackWithItsDiskProvesNoStart` | `…LooksLikeOneThatWasOff` |
| `TestAnImportedKeyDoesNotSignBesideAClientThatResumes` | `TestAClientThatResumesAfterTheCheckLooksLikeOneThatIsGone` |
| `TestASecondImportsHistoryHoldsAtMembersWhoseNodesStandBeforeIt` | `TestASecondImportThatNoNodeShowsLooksLikeNone` |
| `TestScriptAPoolsImagesThatNobodyAnswersSignNothingOnceItMigrates` | `…TakeItsMigrationForAPowerCut` |
| `TestScriptAPoolsHoldersOnTheSecondReleaseStopAtAHaltOnceItMigrates` | `TestScriptAPoolsHaltStopsAllButHoldersOnTheSecondRelease` |
| `TestTwoLiarsOfFourGetNoValidatorSlashed` | `TestItTakesTwoLiarsOfFourToGetAValidatorSlashed` |
| `TestAnOperatorThatRunsTwiceVotesOnce` | `TestACopyWhoseOriginalRunsUnheardLooksLikeItsSuccessor` |
| `TestARestoredDiskThatIsVouchedForSurroundsNoVote`, `TestARestoredDiskThatTheGuardianVouchesForSurroundsNoVote` | `TestARestoredDiskThatIsVouchedForLooksLikeOneThatWasOff` |
| `TestASnapshotOfUnderASecondVotesOnce` | `TestAYoungSnapshotLooksLikeADelay`. It has the host's clocks, so a young snapshot with frozen clocks has no test |
| `TestAnOldDiskWhoseClocksAndPeersAreAllBehindVotesOnce`, which lived for under an hour | `TestARestoreWithEveryClockBehindLooksLikeAnEarlierStart` |
| `TestAnOldDiskWithAWrongChainSpecVotesOnce` | Two tests of the new refusals. The old one worked below them. Only a pool that is older than its private network keeps the bug |
| `TestACopyWhoseSizeWasTakenBeforeASaveIsWhole` | `…IsACutVaultAndIsSalvaged`. The promise is withdrawn, and L964 keeps its other mark |

## Rightly retired

| Tests | The rule that went | Now |
|---|---|---|
| The tests of leases, lapses, recent use, halts in memory and blind words, with the models `halts`, `leases`, `standings` and `oldpool` | An unmigrated pool signs | `carry_test.go` in `sharedb` and `lab/released`, `TestThereIsNoViewUntilTheOpeningIsFinal`, and `TestCarries` with seven controls |
| Among them, the marks of M180, M422, M1040, M1600 and M1702 | The same | These stops are not mended. They have become the rule |
| `hearing_test.go`, `places_test.go`, `oldkeeper_test.go`, `TestFailovers`, `TestACopyThatAMemberHasNotMetSignsNoVoteWhileTheFirstStampLasts` | Peers' tokens show a copy | The tests of absences, and the controls `outlivesWorker` and `awayBesideTPM` |
| `TestOnlyAnUnlinkedMemberThatSaysItLacksTheKeyDeniesASighting`, `TestNoVoteSurroundsOneThatACheckHasTakenForOurOwn` | A check passes over a vote | `TestNoCheckPassesOverAVoteThatMayBeOurOwn` |

## As strict, or stricter

| Verdict | Tests |
|---|---|
| Stricter: a mark went from the same body | `TestALateSightingCountsAfterItsOnlyWitnessIsRestored`, `TestOneLyingNodeThatThreeMembersShareClearsNobody`, `TestAnOpeningThatLacksAStopBringsBackNoKeyThatIsLiveElsewhere`, `TestAKeeperProvesNoStartAfterACopyThatItsLinkedPeersHaveNotMet` |
| Stricter: less may sign | `TestDrawnUpgrades`, the three `TestLaterWitnesses…`, the three tests of `queued_test.go`, `TestALateVoteStopsTheCheckAlthoughNoMemberHasASighting`, `TestAVoteInTheEpochOfALateStartMayBeOurOwn`, `TestTheOpeningOfAQueuedValidatorBeginsWithItsDuties`, `TestNoVouchClearsAGenerationThatASwitchEnds`, `TestAVouchStandsForNoView`, `TestNoGenerationSignsBesideALaterOne`, `TestLateSightings` |
| As strict | `TestAWitnessSignsItsEndOnlyOnceItHasCaughtUp`, `TestAWitnessThatHasLostEntriesDoesNotCount`, `TestAPoolMigratesAfterAStrangersRecord`, `TestAViewShowsTheMovesOfTheOldLog`, `TestOneLyingNodeAndALiarClearNobody`, `TestAKeptPassEndsAtAHaltOrASwitch…`, `TestTheKeeperRemembersWhatAnOldVaultForgets`, `TestAMemberThatTakesVerdictsSurrounds…`, `TestOnlyMoreThanFTwinReportsSpoil…`, the two tests of the TPM's blank, `TestAfterAMigrationThePoolBringsALostOldLogBack`, `TestScriptImagesOfTheSecondReleaseSignNothing…`, `TestMigrations` |

The rewritten mutants plant the same bugs, or a blunter form. `TestMigrations` has no control left for `can_restart`, and `TestAVouchForAnEmptiedStoreClearsNothing` can no longer tell an emptied store from another.

## The promises

`docs/safety.md` promises fewer duties in four places, and says so in each: after a worker's absence, after a vouch, after a restore to before an import's check, and before a migration. Its new assumptions were known issues before.
When it was read, it still had the exception for denied sightings that S961's fix removed. And only the journal said that a member on v0.3.0 counts as faulty for an import. Both were mended in 89daeb54.

## Later changes, up to 3ecc24e2

These were only read. The fix of [S2201](../bugs/S2201.md) changes no existing test, and nothing more has changed in `lab/audit` or `scenarios/`.

| Change | Verdict |
|---|---|
| `TestAWriteThatWasHeldUpLeavesNoStampOverACopys`, with its mutant | New |
| `TestAPlanThatWasHeldUpIsNotWrittenBesideACopys` | New, and marked: S2201 can still slash beside a TPM |
| A use of the TPM that takes over two seconds costs the next start its proof | A weaker promise, which `docs/safety.md` states |
| A hung worker counts as running for up to a slot and two seconds | The page now says what "due to wake" had meant. The rule is the same |
