# The tests that cover the cases

Each row has the first test of its bug that exists today. The bug's file names the others. A rule that is gone left with [the old programs](../../decisions/retiring-the-old-programs.md) or [the wait after a move](../../decisions/absence.md).

| Case | Bug | Test |
|---|---|---|
| [pool-status-never-asks-for-renewal](adapted-izar/pool-status-never-asks-for-renewal.md) | [W804](../../bugs/W804.md) | `TestALeanXMSSKeyIsDueForRenewalAndThenStopsItsValidator` |
| [status-says-erased-while-leaver-holds-its-part](adapted-izar/status-says-erased-while-leaver-holds-its-part.md) | [W805](../../bugs/W805.md) | `TestALeaverThatKeepsItsIzarKeyIsNotCalledErased` |
| [founders-gone-new-operator](adapted-tools/founders-gone-new-operator.md) | [W537](../../bugs/W537.md) | `TestTheOldLogIsFoundOnceTheFoundersAreGone` |
| [late-second-import-forgives-a-vote](chain/late-second-import-forgives-a-vote.md) | [S1346](../../bugs/S1346.md) | `TestACheckAfterALateHandoverForgivesNoVoteOfItsFirstEpoch` |
| [rebooted-member-keeps-no-pass](chain/rebooted-member-keeps-no-pass.md) | [M1424](../../bugs/M1424.md) | `TestARebootedMemberKeepsThePassOfItsPeersPlans` |
| [stalled-import-forgives-live-client](chain/stalled-import-forgives-live-client.md) | [S1347](../../bugs/S1347.md) | `TestAMemberThatHasRunThroughAStallForgivesNoVote` |
| [pools-former-account-counts-as-own](fixes-accounts/pools-former-account-counts-as-own.md) | [W790](../../bugs/W790.md) | `TestAFormerAccountOfThePoolsIsNoOwnRecipient` |
| [slow-fallback-delays-blocks](fixes-accounts/slow-fallback-delays-blocks.md) | [M741](../../bugs/M741.md) | `TestASlowFallbackCostsNoLateBlock` |
| [stopped-key-blocks-all-books](fixes-accounts/stopped-key-blocks-all-books.md) | [L788](../../bugs/L788.md) | `TestAStopThatNobodyShowsBlocksNoBooks` |
| [stopped-refused-key-is-booked](fixes-accounts/stopped-refused-key-is-booked.md) | [W789](../../bugs/W789.md) | `TestAKeyThatWasRefusedAndThenStoppedIsNotBooked` |
| [leavers-backup-fails-for-good](fixes-backups/leavers-backup-fails-for-good.md) | [P1223](../../bugs/P1223.md) | `TestALeaversBackupDoesNotWaitForTheNewMembers` |
| [shareless-member-blocks-an-import](fixes-backups/shareless-member-blocks-an-import.md) | [C1222](../../bugs/C1222.md) | `TestAMemberThatHasLostAnImportHoldsUpNoSecondImport` |
| [dated-sale-charges-the-buyer](fixes-books/dated-sale-charges-the-buyer.md) | [L1506](../../bugs/L1506.md) | `TestABuyerThatIsDatedBeforeItsRecipientIsNotChargedTheSellersFees` |
| [old-program-forgets-an-awaited-recipient](fixes-books/old-program-forgets-an-awaited-recipient.md) | [L1511](../../bugs/L1511.md) | `TestASaleOutlastsAChangeOfCustomersByTheEarlierRelease` |
| [restart-takes-the-shells-password](fixes-books/restart-takes-the-shells-password.md) | [P1512](../../bugs/P1512.md) | `TestAnUpgradeGoesByTheWorkersPasswordAndNotTheShells` |
| [top-up-feeds-a-lost-key-beside-a-down-member](fixes-books/top-up-feeds-a-lost-key-beside-a-down-member.md) | [L1461](../../bugs/L1461.md) | `TestEachCommandGoesByEachStanding` |
| [undated-fork-joins-a-seller-to-its-buyer](fixes-books/undated-fork-joins-a-seller-to-its-buyer.md) | [L1510](../../bugs/L1510.md) | `TestAComingSaleKeepsTheSellersStakeApartWhileTheForkHasNoDate` |
| [wrong-node-refutes-two-sound-ones](fixes-books/wrong-node-refutes-two-sound-ones.md) | [W1509](../../bugs/W1509.md) | `TestAWithdrawalRefutesNoSoundNode` |
| [moves-beside-an-old-member-stop-votes](fixes-checks/moves-beside-an-old-member-stop-votes.md) | [M1622](../../bugs/M1622.md) | none: its rule is gone |
| [old-members-overrule-a-sighting](fixes-checks/old-members-overrule-a-sighting.md) | [S1620](../../bugs/S1620.md) | `TestOnlyMembersThatCanHaveCastAVoteOverruleItsSighting` |
| [discarded-batch-is-ordered-again](fixes-commands/discarded-batch-is-ordered-again.md) | [L691](../../bugs/L691.md) | `TestADiscardGivesUpWhatABarHasDropped` |
| [discarded-plan-returns-after-interrupt](fixes-commands/discarded-plan-returns-after-interrupt.md) | [P694](../../bugs/P694.md) | `TestAnotherFoldersDiscardEndsAnInterruptedPlan` |
| [drafted-top-up-leaves-out-validators](fixes-commands/drafted-top-up-leaves-out-validators.md) | [W690](../../bugs/W690.md) | `TestApplyWritesNoPartOfATopUp` |
| [exit-draft-leaves-out-a-queued-validator](fixes-commands/exit-draft-leaves-out-a-queued-validator.md) | [W689](../../bugs/W689.md) | `TestADraftBeyondTheDelegationHasEveryExit` |
| [later-plan-unnames-a-committee](fixes-commands/later-plan-unnames-a-committee.md) | [P981](../../bugs/P981.md) | `TestANamedMemberStaysAfterALaterPlan` |
| [repeated-create-seats-a-left-out-operator](fixes-commands/repeated-create-seats-a-left-out-operator.md) | [W980](../../bugs/W980.md) | `TestARepeatedCreateSeatsNobodyThatThePlanLeavesOut` |
| [void-queued-deposit-counts-as-funding](fixes-commands/void-queued-deposit-counts-as-funding.md) | [W692](../../bugs/W692.md) | `TestOnlyASignedDepositInTheQueueCounts` |
| [waiting-job-undoes-a-discard](fixes-commands/waiting-job-undoes-a-discard.md) | [W693](../../bugs/W693.md) | `TestADiscardEndsAPausedJob` |
| [consolidation-before-a-dated-sale](fixes-customers/consolidation-before-a-dated-sale.md) | [L1217](../../bugs/L1217.md) | `TestNoStakeGoesToAnotherCustomer` |
| [corrected-policy-pays-a-customer-twice](fixes-customers/corrected-policy-pays-a-customer-twice.md) | [L1215](../../bugs/L1215.md) | `TestNothingIsPaidOnAGuessAboutAnAccountThatThePoolHasLeft` |
| [exit-of-all-ends-a-stopped-source](fixes-customers/exit-of-all-ends-a-stopped-source.md) | [W1218](../../bugs/W1218.md) | `TestAnExitOfAllLeavesNoStoppedSourceWithoutItsTarget` |
| [fallback-overwrites-the-first-nodes-draft](fixes-customers/fallback-overwrites-the-first-nodes-draft.md) | [W1219](../../bugs/W1219.md) | `TestAFallbackWritesNothingUnderTheFirstNodesName` |
| [new-recipient-brings-a-dated-sale-forward](fixes-customers/new-recipient-brings-a-dated-sale-forward.md) | [L1220](../../bugs/L1220.md) | `TestASaleWhoseDraftIsDroppedBeginsWithTheOrderedRecipient` |
| [pools-account-is-ignored-for-later-validators](fixes-customers/pools-account-is-ignored-for-later-validators.md) | [L1215](../../bugs/L1215.md) | `TestNothingIsPaidOnAGuessAboutAnAccountThatThePoolHasLeft` |
| [sale-keeps-the-date-of-a-dropped-draft](fixes-customers/sale-keeps-the-date-of-a-dropped-draft.md) | [L1220](../../bugs/L1220.md), [P1504](../../bugs/P1504.md) | `TestASaleWhoseDraftIsDroppedBeginsWithTheOrderedRecipient` |
| [stopped-source-blocks-a-customers-renewal](fixes-customers/stopped-source-blocks-a-customers-renewal.md) | [P1216](../../bugs/P1216.md) | `TestARenewedTargetPassesAStoppedSourceOn` |
| [left-out-created-key-signs-twice](fixes-halts/left-out-created-key-signs-twice.md) | [S1880](../../bugs/S1880.md) | `TestAnOpeningThatLacksAGeneratedKeyBringsBackNoFormerMembers` |
| [left-out-creation-signs-twice](fixes-halts/left-out-creation-signs-twice.md) | [S1880](../../bugs/S1880.md) | `TestAnOpeningThatLacksAGeneratedKeyBringsBackNoFormerMembers` |
| [left-out-holders-never-pass-a-start](fixes-halts/left-out-holders-never-pass-a-start.md) | [C1884](../../bugs/C1884.md) | its rule is gone, and `TestOnlyAnOpeningThatKeepsAnOldShareBringsItIntoService` tests the one in its place |
| [left-out-import-again-strands-the-key](fixes-halts/left-out-import-again-strands-the-key.md) | [C1885](../../bugs/C1885.md) | `TestNoShareIsStoredOfAGenerationThatALeftOutMoveHasEnded` |
| [left-out-import-signs-on](fixes-halts/left-out-import-signs-on.md) | [S1700](../../bugs/S1700.md) | its rule is gone, and `TestOnlyAnOpeningThatKeepsAnOldShareBringsItIntoService` tests the one in its place |
| [lost-definition-lifts-the-lease](fixes-halts/lost-definition-lifts-the-lease.md) | [S1513](../../bugs/S1513.md) | `TestALostDefinitionFailsTheDoctor` |
| [move-to-left-out-holders-strands-the-key](fixes-halts/move-to-left-out-holders-strands-the-key.md) | [C1885](../../bugs/C1885.md) | `TestNoShareIsStoredOfAGenerationThatALeftOutMoveHasEnded` |
| [takeover-drops-created-key-signs-twice](fixes-halts/takeover-drops-created-key-signs-twice.md) | [S1880](../../bugs/S1880.md), [W1883](../../bugs/W1883.md) | `TestAnOpeningThatLacksAGeneratedKeyBringsBackNoFormerMembers` |
| [verdict-of-v030-strands-an-import](fixes-halts/verdict-of-v030-strands-an-import.md) | [C1881](../../bugs/C1881.md) | `TestAMemberJoinsTwoThatV030HasPassedBesideADeadOne` |
| [backup-trusts-a-peer-with-no-log](fixes-imports/backup-trusts-a-peer-with-no-log.md) | [L1085](../../bugs/L1085.md) | `TestABackupWithErasedSharesIsReplacedOnlyBesideEnoughHolders` |
| [late-sighting-is-forgotten](fixes-imports/late-sighting-is-forgotten.md) | [S961](../../bugs/S961.md) | `TestASightingCountsWhileItsOnlyWitnessIsDown` |
| [leaver-refuses-a-stopped-key](fixes-imports/leaver-refuses-a-stopped-key.md) | [P1086](../../bugs/P1086.md) | `TestALeaverTakesAKeyOfWhoseStopItNeverHeard` |
| [newcomer-never-shows-leaves-awaited](fixes-imports/newcomer-never-shows-leaves-awaited.md) | [W1214](../../bugs/W1214.md) | `TestANewcomerUnderIzarSaysThatItAwaitsLeaves` |
| [backup-misses-an-outage](fixes-keeper/backup-misses-an-outage.md) | [L740](../../bugs/L740.md) | `TestAPeerThatLacksSharesMayMeanALostThreshold` |
| [restart-passes-a-missing-data-volume](fixes-keeper/restart-passes-a-missing-data-volume.md) | [M739](../../bugs/M739.md) | `TestARestartIsRefusedWhileTheDataFolderLeadsNowhere` |
| [vault-with-a-ruined-start-is-not-mended](fixes-keeper/vault-with-a-ruined-start-is-not-mended.md) | [L738](../../bugs/L738.md) | `TestAVaultWithARuinedBeginningOrASecondNameIsDamaged` |
| [cancelled-sale-blocks-the-payouts](fixes-late/cancelled-sale-blocks-the-payouts.md) | [P1922](../../bugs/P1922.md) | `TestASaleThatIsCalledOffPutsNoAccountInDoubt` |
| [old-first-node-hides-the-fork](fixes-late/old-first-node-hides-the-fork.md) | [W1865](../../bugs/W1865.md) | `TestANearFallbackHidesNoForkOfADistantNode` |
| [reload-takes-a-dead-execution-node](fixes-late/reload-takes-a-dead-execution-node.md) | [M1923](../../bugs/M1923.md), [P584](../../bugs/P584.md) | `TestAReloadKeepsTheLastExecutionNodeWhileNoBeaconNodeAnswers` |
| [dead-end-forgotten-at-restart](fixes-migration/dead-end-forgotten-at-restart.md) | [S550](../../bugs/S550.md) | `TestTheDeadEndOutlastsARestartWithNoExecutionNode` |
| [migration-silences-old-members](fixes-migration/migration-silences-old-members.md) | [W548](../../bugs/W548.md) | `TestScriptAPoolOfTheSecondReleaseMigratesThroughKills` |
| [queued-key-waits-for-migration](fixes-migration/queued-key-waits-for-migration.md) | [M547](../../bugs/M547.md) | its rule is gone, and `TestOnlyAnOpeningThatKeepsAnOldShareBringsItIntoService` tests the one in its place |
| [repeated-migrate-keeps-revoked-key](fixes-migration/repeated-migrate-keeps-revoked-key.md) | [W549](../../bugs/W549.md) | `TestNoHotKeyOfTheOldLogOutlastsASecondMigration` |
| [old-fallback-hides-the-fork](fixes-money/old-fallback-hides-the-fork.md) | [W1865](../../bugs/W1865.md) | `TestANearFallbackHidesNoForkOfADistantNode` |
| [resume-writes-deposits-after-izar](fixes-money/resume-writes-deposits-after-izar.md) | [W1864](../../bugs/W1864.md) | `TestAnOrderThatOutlastsIzarGetsNoDeposit` |
| [damaged-payer-fails-free-commands](fixes-orders/damaged-payer-fails-free-commands.md) | [W1508](../../bugs/W1508.md) | `TestAnOrderThatBlocksPassedOverDoesNotLandAfterTheNextCommand` |
| [exchanged-batch-denies-its-deposit](fixes-orders/exchanged-batch-denies-its-deposit.md) | [W1640](../../bugs/W1640.md) | `TestTheRunThatExchangesAMemberHandsOutItsBatch` |
| [export-cancels-in-silence](fixes-orders/export-cancels-in-silence.md) | [W1508](../../bugs/W1508.md) | `TestAnOrderThatBlocksPassedOverDoesNotLandAfterTheNextCommand` |
| [old-draft-of-a-usual-top-up-is-never-new](fixes-orders/old-draft-of-a-usual-top-up-is-never-new.md) | [W1642](../../bugs/W1642.md) | `TestAnEarlierReleasesDraftOfAUsualTopUpIsDraftedAgainAndNew` |
| [old-program-makes-the-outranked-try](fixes-orders/old-program-makes-the-outranked-try.md) | [L1641](../../bugs/L1641.md) | `TestMembersSignTheDepositOfOnlyOneTry` |
| [backdated-sale-by-v030-charges-the-buyer](fixes-sales/backdated-sale-by-v030-charges-the-buyer.md) | [L1825](../../bugs/L1825.md) | `TestACustomerThatTheEarlierReleaseHasErasedIsNotPaidTwice` |
| [corrected-buyer-blocks-the-sellers-payouts](fixes-sales/corrected-buyer-blocks-the-sellers-payouts.md) | [P1824](../../bugs/P1824.md) | `TestACorrectedBuyerPutsNoEarlierAccountInDoubt` |
| [later-sale-charges-the-seller-for-ever](fixes-sales/later-sale-charges-the-seller-for-ever.md) | [L1800](../../bugs/L1800.md) | `TestASaleThatIsDatedAfterItsRecipientChargesTheBuyerFromThen` |
| [repeated-sale-begins-at-once](fixes-sales/repeated-sale-begins-at-once.md) | [L1801](../../bugs/L1801.md) | `TestARepeatedSaleAwaitsTheRecipientThatItsFirstRunHasOrdered` |
| [repeated-sale-charges-the-buyer](fixes-sales/repeated-sale-charges-the-buyer.md) | [L1801](../../bugs/L1801.md) | `TestARepeatedSaleAwaitsTheRecipientThatItsFirstRunHasOrdered` |
| [sale-by-v030-charges-the-buyer](fixes-sales/sale-by-v030-charges-the-buyer.md) | [L1802](../../bugs/L1802.md) | `TestThePayoutsAskWhoseAnAccountIsThatTwoCustomersHaveHad` |
| [withdrawal-leaves-two-nodes-a-gap](fixes-sales/withdrawal-leaves-two-nodes-a-gap.md) | [P1820](../../bugs/P1820.md) | `TestAWithdrawalRefutesNoSoundNode` |
| [left-out-holder-as-peer-strands-the-key](fixes-signing/left-out-holder-as-peer-strands-the-key.md) | [C1894](../../bugs/C1894.md) | `TestAKeyWhoseMoveIsLeftOutSignsOnAfterADealingWithItsHolders` |
| [left-out-stop-signs-twice](fixes-signing/left-out-stop-signs-twice.md) | [S1892](../../bugs/S1892.md) | `TestAMigrationRemembersAVoteThatAnEarlierRunHasSeen` |
| [seconded-pass-stops-a-key-without-finality](fixes-signing/seconded-pass-stops-a-key-without-finality.md) | [M1893](../../bugs/M1893.md) | `TestASecondedVerdictRaisesNoLeastSourceThatFPlus1OthersName` |
| [stopped-holders-sign-a-left-out-move](fixes-signing/stopped-holders-sign-a-left-out-move.md) | [S1580](../../bugs/S1580.md) | its rule is gone, and `TestOnlyAnOpeningThatKeepsAnOldShareBringsItIntoService` tests the one in its place |
| [strangers-halt-ends-every-lease](fixes-signing/strangers-halt-ends-every-lease.md) | [M1582](../../bugs/M1582.md) | its rule is gone, and `TestOnlyAnOpeningThatKeepsAnOldShareBringsItIntoService` tests the one in its place |
| [unsaved-halt-of-a-left-out-move](fixes-signing/unsaved-halt-of-a-left-out-move.md) | [S1580](../../bugs/S1580.md) | its rule is gone, and `TestOnlyAnOpeningThatKeepsAnOldShareBringsItIntoService` tests the one in its place |
| [vouch-beside-two-stuck-nodes](fixes-signing/vouch-beside-two-stuck-nodes.md) | [S1581](../../bugs/S1581.md) | its rule is gone, and `TestOnlyAnOpeningThatKeepsAnOldShareBringsItIntoService` tests the one in its place |
| [only-queued-keys-wait-for-migration](fixes-start/only-queued-keys-wait-for-migration.md) | [M1040](../../bugs/M1040.md) | `TestNoImageWithOnlyQueuedKeysBringsBackOneThatHasMoved` |
| [peer-back-on-v0.3.0-stops-plans](fixes-start/peer-back-on-v0.3.0-stops-plans.md) | [M1041](../../bugs/M1041.md) | none: its rule is gone |
| [rescue-hides-a-move](fixes-start/rescue-hides-a-move.md) | [M161](../../bugs/M161.md) | `TestAPoolMigratesWithoutHalfOfItsWitnesses` |
| [rescued-witnesses-lease-a-halted-key](fixes-start/rescued-witnesses-lease-a-halted-key.md) | [M161](../../bugs/M161.md) | `TestAPoolMigratesWithoutHalfOfItsWitnesses` |
| [standing-hides-a-takeover](fixes-start/standing-hides-a-takeover.md) | [S1302](../../bugs/S1302.md) | its rule is gone, and `TestOnlyAnOpeningThatKeepsAnOldShareBringsItIntoService` tests the one in its place |
| [vouch-outlasts-a-restart](fixes-start/vouch-outlasts-a-restart.md) | [P1221](../../bugs/P1221.md) | `TestNoVouchPassesTheStartCheckOfAStartOrOfTheNext` |
| [first-deposits-are-called-old](geth/first-deposits-are-called-old.md) | [W1428](../../bugs/W1428.md), [W1542](../../bugs/W1542.md) | `TestAnEarlierReleasesDraftOfATopUpIsNewOnce` |
| [gas-price-is-blamed-on-the-node](geth/gas-price-is-blamed-on-the-node.md) | [W1503](../../bugs/W1503.md) | `TestACallOutwaitsGasThatIsTooDearAndNamesIt` |
| [offer-cannot-rise-under-the-limit](geth/offer-cannot-rise-under-the-limit.md) | [P1502](../../bugs/P1502.md) | `TestAnOfferRisesUntilBlocksTakeItAtAnyBaseFeeUnderTheLimit` |
| [revoked-delegation-lands-later](geth/revoked-delegation-lands-later.md) | [L1501](../../bugs/L1501.md) | `TestAnOrderThatBlocksPassedOverDoesNotLandAfterTheNextCommand` |
| [store-password-is-printed](geth/store-password-is-printed.md) | [X1505](../../bugs/X1505.md) | `TestNoErrorQuotesAPasswordThatCutsItsURL` |
| [sweep-behind-two-stuck-transactions](geth/sweep-behind-two-stuck-transactions.md) | [L1501](../../bugs/L1501.md) | `TestAnOrderThatBlocksPassedOverDoesNotLandAfterTheNextCommand` |
| [undone-order-lands-later](geth/undone-order-lands-later.md) | [L1501](../../bugs/L1501.md) | `TestAnOrderThatBlocksPassedOverDoesNotLandAfterTheNextCommand` |
| [wallet-repeat-pays-twice](geth/wallet-repeat-pays-twice.md) | [L1501](../../bugs/L1501.md) | `TestAnOrderThatBlocksPassedOverDoesNotLandAfterTheNextCommand` |
| [abandoned-key-forbids-every-stop](izar/abandoned-key-forbids-every-stop.md) | [W1166](../../bugs/W1166.md) | `TestTheLostIzarKeyOfAnExitedValidatorTroublesNobody` |
| [can-stop-counts-on-peers-that-cannot-submit](izar/can-stop-counts-on-peers-that-cannot-submit.md) | [W1164](../../bugs/W1164.md) | `TestNoStopIsFreeBesideAMemberWhoseNodeRefusesItsVotes` |
| [check-passes-a-dropped-consolidation](izar/check-passes-a-dropped-consolidation.md) | [W1204](../../bugs/W1204.md) | `TestAConsolidationThatIsPendingAtTheForkGetsATargetWithAKey` |
| [consolidate-all-into-a-source](izar/consolidate-all-into-a-source.md) | [L1209](../../bugs/L1209.md) | `TestAConsolidationOfAllIntoASourceDoesNotEndItsTarget` |
| [consolidates-into-a-lost-key-before-izar](izar/consolidates-into-a-lost-key-before-izar.md) | [L1205](../../bugs/L1205.md) | `TestBeforeIzarNoStakeMovesTowardsARegisteredKeyThatCannotSign` |
| [exit-ends-a-target-unwarned](izar/exit-ends-a-target-unwarned.md) | [L1210](../../bugs/L1210.md) | `TestATargetIsNotExitedWithoutItsSources` |
| [folder-without-certificate-feeds-a-spent-key](izar/folder-without-certificate-feeds-a-spent-key.md) | [L1206](../../bugs/L1206.md) | `TestAFolderWithNoCertificateKnowsWhenAnIzarKeyEnds` |
| [lost-key-blocks-every-move](izar/lost-key-blocks-every-move.md) | [P1165](../../bugs/P1165.md) | `TestALostIzarKeyHoldsUpNoMove` |
| [plan-targets-a-committee-with-a-dead-member](izar/plan-targets-a-committee-with-a-dead-member.md) | [P1211](../../bugs/P1211.md) | `TestAPlanPrefersATargetWhoseMembersAllAnswer` |
| [renewal-drops-a-stopped-source](izar/renewal-drops-a-stopped-source.md) | [W1213](../../bugs/W1213.md) | `TestARenewedTargetPassesAStoppedSourceOn` |
| [backup-replaces-the-last-threshold](keys/backup-replaces-the-last-threshold.md) | [L586](../../bugs/L586.md) | `TestInAnOutageNoBackupWithAnErasedShareIsReplaced` |
| [current-backups-lack-the-certificate](keys/current-backups-lack-the-certificate.md) | [L582](../../bugs/L582.md) | `TestABackupFromBeforeAResharingsCertificateIsNotCurrent` |
| [damaged-vault-takes-new-shares](keys/damaged-vault-takes-new-shares.md) | [L581](../../bugs/L581.md) | `TestNothingIsAppendedToADamagedVault` |
| [failed-move-leaves-an-unlisted-threshold](keys/failed-move-leaves-an-unlisted-threshold.md) | [W540](../../bugs/W540.md) | `TestTheSharesOfAFailedMoveCountAsUnused` |
| [full-disk-blocks-its-replacement](keys/full-disk-blocks-its-replacement.md) | [P539](../../bugs/P539.md) | `TestTriesBesideAFullDiskDoNotBlockItsReplacement` |
| [policy-in-force-is-called-void](keys/policy-in-force-is-called-void.md) | [W628](../../bugs/W628.md) | `TestAPolicyThatIsDraftedAgainAfterAReorgSucceeds` |
| [refused-import-signs-after-restore](keys/refused-import-signs-after-restore.md) | [S579](../../bugs/S579.md) | `TestOnlyAMemberThatWatchedPassesAKeyThatAnotherSawLive` |
| [repeated-import-denies-a-delayed-switch](keys/repeated-import-denies-a-delayed-switch.md) | [W580](../../bugs/W580.md) | `TestARepeatWhoseSwitchAReorgDelaysSaysThatTheKeyMaySign` |
| [resize-keeps-the-faulty-members](keys/resize-keeps-the-faulty-members.md) | [P908](../../bugs/P908.md) | `TestASmallerCommitteeKeepsTheMembersThatAnswer` |
| [short-reorg-is-called-a-withdrawal](keys/short-reorg-is-called-a-withdrawal.md) | [W627](../../bugs/W627.md) | `TestAMoveOutlastsAReorgOfItsMandate` |
| [backup-asks-to-restore-freed-shares](operator/backup-asks-to-restore-freed-shares.md) | [W588](../../bugs/W588.md) | `TestTheStoredLogsHaveAPoolThatIsNoLongerServed` |
| [can-stop-counts-a-member-with-no-share](operator/can-stop-counts-a-member-with-no-share.md) | [W816](../../bugs/W816.md) | `TestAStartCountsIfItsPeriodSpansTheFork` |
| [can-stop-forgets-dependents-after-leaving](operator/can-stop-forgets-dependents-after-leaving.md) | [M818](../../bugs/M818.md) | `TestAHiddenMemberKeepsItsForwardersAfterItStopsServing` |
| [doctor-passes-a-missing-data-volume](operator/doctor-passes-a-missing-data-volume.md) | [W587](../../bugs/W587.md) | `TestALinkToAMissingDiskIsNoEmptyFolder` |
| [doctor-passes-a-taken-port](operator/doctor-passes-a-taken-port.md) | [W583](../../bugs/W583.md) | `TestScriptARestartNeedsNoPerson` |
| [helm-cut-upload-never-recovers](operator/helm-cut-upload-never-recovers.md) | [P735](../../bugs/P735.md) | `TestThePodsMakeRestartChangeAndRestoreAnOperatorAndServeAPool` |
| [join-drops-corrected-flags](operator/join-drops-corrected-flags.md) | [W733](../../bugs/W733.md) | `TestARepeatedJoinDropsNoFlagAndFinishesAKilledOne` |
| [killed-join-cannot-be-repeated](operator/killed-join-cannot-be-repeated.md) | [P734](../../bugs/P734.md) | `TestARepeatedJoinDropsNoFlagAndFinishesAKilledOne` |
| [moved-operators-are-lost-to-the-pool](operator/moved-operators-are-lost-to-the-pool.md) | [P542](../../bugs/P542.md) | `TestAFolderThatHasMissedAllMovesLearnsThemFromTheLog` |
| [own-history-stops-attesting](operator/own-history-stops-attesting.md) | [W991](../../bugs/W991.md) | `TestWithoutFinalityAnOwnExportIsImportedOnlyIfConfirmed` |
| [reload-takes-a-dead-execution-node](operator/reload-takes-a-dead-execution-node.md) | [M1923](../../bugs/M1923.md), [P584](../../bugs/P584.md) | `TestAReloadKeepsTheLastExecutionNodeWhileNoBeaconNodeAnswers` |
| [reload-takes-a-stuck-beacon-node](operator/reload-takes-a-stuck-beacon-node.md) | [P584](../../bugs/P584.md) | `TestAReloadKeepsTheOnlyWorkingNodeOfEachKind` |
| [restore-calls-a-piped-backup-damaged](operator/restore-calls-a-piped-backup-damaged.md) | [W585](../../bugs/W585.md) | `TestABackupIsRestoredFromAPipe` |
| [restore-forgets-a-later-pool](operator/restore-forgets-a-later-pool.md) | [W817](../../bugs/W817.md) | `TestTwoPeersTellAnOperatorOfAPoolThatItHasForgotten` |
| [stop-serving-blocks-peers-restart](operator/stop-serving-blocks-peers-restart.md) | [M990](../../bugs/M990.md) | `TestAMemberThatStopsServingHoldsUpNoPeersRestart` |
| [stop-serving-drops-forwarders](operator/stop-serving-drops-forwarders.md) | [M818](../../bugs/M818.md) | `TestAHiddenMemberKeepsItsForwardersAfterItStopsServing` |
| [stopped-key-is-refused-for-another-pool](operator/stopped-key-is-refused-for-another-pool.md) | [P589](../../bugs/P589.md) | `TestAMemberTakesAKeyThatItsOtherPoolHasStopped` |
| [verify-skips-outer-deposit](operator/verify-skips-outer-deposit.md) | [X684](../../bugs/X684.md) | the cases "further fields" in `internal/base/typed` |
| [apply-refuses-its-drafts-own-list](orders/apply-refuses-its-drafts-own-list.md) | [P1247](../../bugs/P1247.md) | `TestApplyExtendsOnlyTheListThatItsDraftNames` |
| [backup-ignores-dead-peers](orders/backup-ignores-dead-peers.md) | [L1082](../../bugs/L1082.md) | `TestABackupWithErasedSharesIsReplacedOnlyBesideEnoughHolders` |
| [backup-takes-a-damaged-definition](orders/backup-takes-a-damaged-definition.md) | [P1083](../../bugs/P1083.md) | `TestABackupTakesNoDamagedDefinition` |
| [buyer-pays-for-sellers-fees](orders/buyer-pays-for-sellers-fees.md) | [L1125](../../bugs/L1125.md) | `TestABuyerBeginsWithTheValidatorsNewFeeRecipient` |
| [consolidation-gives-income-to-another-customer](orders/consolidation-gives-income-to-another-customer.md) | [L1208](../../bugs/L1208.md) | `TestNoStakeGoesToAnotherCustomer` |
| [newly-shared-store-erases-a-seller](orders/newly-shared-store-erases-a-seller.md) | [L1121](../../bugs/L1121.md) | `TestASaleInACopyThatNeverKnewTheSellerKeepsItsEpochs` |
| [old-discard-drops-a-new-plan](orders/old-discard-drops-a-new-plan.md) | [P1242](../../bugs/P1242.md) | `TestADiscardThatIsAppliedAgainLeavesALaterPlanOfTheSameBatch` |
| [one-host-shuts-out-other-callers](orders/one-host-shuts-out-other-callers.md) | [P1245](../../bugs/P1245.md) | `TestHostsWhoseRequestsLingerLeaveRoomForAnother` |
| [repeat-names-one-of-two-files](orders/repeat-names-one-of-two-files.md) | [W1246](../../bugs/W1246.md) | `TestARepeatedCreationNamesEachFileOfTheLast` |
| [repeated-delegate-refills-limits](orders/repeated-delegate-refills-limits.md) | [X1243](../../bugs/X1243.md) | `TestARepeatedDelegationKeepsItsCounts` |
| [restart-passes-a-damaged-definition](orders/restart-passes-a-damaged-definition.md) | [M1084](../../bugs/M1084.md) | `TestARestartLeavesTheNextWorkerItsVaultAndItsPools` |
| [restarted-job-undoes-a-discard](orders/restarted-job-undoes-a-discard.md) | [W1241](../../bugs/W1241.md) | `TestOnlyARequestAfterADiscardOrdersAJobAgain` |
| [restored-customers-lose-later-validators](orders/restored-customers-lose-later-validators.md) | [L1122](../../bugs/L1122.md) | `TestARestoredFileOfCustomersKeepsThoseOfLaterValidators` |
| [second-folder-repeats-a-withdrawal](orders/second-folder-repeats-a-withdrawal.md) | [W1244](../../bugs/W1244.md) | `TestFoldersThatShareAStoreKnowEachOthersWithdrawals` |
| [stalled-policy-voids-fees](orders/stalled-policy-voids-fees.md) | [L1123](../../bugs/L1123.md) | `TestABlocksValueComesOffThePayoutOfWhoeverHasGotIt` |
| [upgrade-revives-a-discarded-batch](orders/upgrade-revives-a-discarded-batch.md) | [L1240](../../bugs/L1240.md) | `TestABatchThatTheEarlierReleaseHasDiscardedStaysGivenUp` |
| [upgraded-job-is-not-in-ordered-here](orders/upgraded-job-is-not-in-ordered-here.md) | [P1207](../../bugs/P1207.md) | `TestARequestThatOnlyTheStoreKnewOutlastsIt` |
| [vault-cut-in-its-first-page-is-not-mended](orders/vault-cut-in-its-first-page-is-not-mended.md) | [L1081](../../bugs/L1081.md) | `TestEachFileThatWouldNotOpenIsDamaged` |
| [backup-destroys-an-erased-pending-share](owner/backup-destroys-an-erased-pending-share.md) | [L1464](../../bugs/L1464.md) | `TestAShareThatWasPendingInACopyCountsAsErasedOnceItIsReplaced` |
| [old-revocation-draft-fails](owner/old-revocation-draft-fails.md) | [W1427](../../bugs/W1427.md) | `TestAnEarlierReleasesRevocationMaySpareALaterKey` |
| [old-top-up-draft-is-never-new](owner/old-top-up-draft-is-never-new.md) | [W1428](../../bugs/W1428.md) | `TestAnEarlierReleasesDraftOfATopUpIsNewOnce` |
| [pool-log-outgrows-its-room](owner/pool-log-outgrows-its-room.md) | [P1540](../../bugs/P1540.md) | `TestAFullLogStaysWithinItsRoom` |
| [upgrade-restart-ends-a-healthy-worker](owner/upgrade-restart-ends-a-healthy-worker.md) | [M1465](../../bugs/M1465.md), [M1541](../../bugs/M1541.md) | `TestARestartReadsTheSettingsBeforeItAsksAWorker` |
| [upgrade-unnames-a-committee](owner/upgrade-unnames-a-committee.md) | [W1425](../../bugs/W1425.md) | `TestAnEarlierReleasesBatchExchangesAMemberOnlyByTheFlagsOfARepeatedPlan` |
| [upgraded-batch-keeps-a-dead-member](owner/upgraded-batch-keeps-a-dead-member.md) | [W1425](../../bugs/W1425.md) | `TestAnEarlierReleasesBatchExchangesAMemberOnlyByTheFlagsOfARepeatedPlan` |
| [upgraded-job-is-called-given-up](owner/upgraded-job-is-called-given-up.md) | [W1426](../../bugs/W1426.md) | `TestAnEarlierReleasesJobOutlastsAReplacement` |
| [apply-carries-out-another-mandate](record/apply-carries-out-another-mandate.md) | [W687](../../bugs/W687.md) | `TestApplyDealsOnlyItsOwnMoves` |
| [bad-number-exits-one](record/bad-number-exits-one.md) | [W1863](../../bugs/W1863.md) | `TestABadValueOfAFlagIsARefusedCommandLine` |
| [bar-adopts-a-thiefs-committee](record/bar-adopts-a-thiefs-committee.md) | [X682](../../bugs/X682.md) | `TestABarAdoptsNoDelegatedKeysOrder` |
| [bar-strands-an-api-job](record/bar-strands-an-api-job.md) | [X682](../../bugs/X682.md) | `TestABarAdoptsNoDelegatedKeysOrder` |
| [caught-cheat-strands-an-api-job](record/caught-cheat-strands-an-api-job.md) | [P911](../../bugs/P911.md) | `TestADelegatedPlanExchangesAMemberThatHasDied` |
| [changed-label-refuses-delegated-work](record/changed-label-refuses-delegated-work.md) | [P909](../../bugs/P909.md) | `TestDelegatedAndAutomaticWorkKeepsToTheLabelsInTheLog` |
| [doctor-passes-a-port-that-cannot-open](record/doctor-passes-a-port-that-cannot-open.md) | [W583](../../bugs/W583.md) | `TestScriptARestartNeedsNoPerson` |
| [least-size-is-not-decimal](record/least-size-is-not-decimal.md) | [W1861](../../bugs/W1861.md) | `TestFlagsAreReadAsTyped` |
| [offline-top-up-is-called-a-repeat](record/offline-top-up-is-called-a-repeat.md) | [W686](../../bugs/W686.md) | `TestADraftedTopUpIsNewOnce` |
| [reload-takes-a-stuck-node](record/reload-takes-a-stuck-node.md) | [P584](../../bugs/P584.md) | `TestAReloadKeepsTheOnlyWorkingNodeOfEachKind` |
| [restart-drops-the-only-good-vault](record/restart-drops-the-only-good-vault.md) | [L1081](../../bugs/L1081.md) | `TestEachFileThatWouldNotOpenIsDamaged` |
| [restored-member-strands-an-import](record/restored-member-strands-an-import.md) | [P1080](../../bugs/P1080.md) | `TestARepeatedImportGivesARestoredMemberAShare` |
| [second-death-skips-the-pause](record/second-death-skips-the-pause.md) | [P910](../../bugs/P910.md) | `TestASecondReplacementOfOneOperatorBeginsAPause` |
| [settings-apply-ignores-an-earlier-epoch](record/settings-apply-ignores-an-earlier-epoch.md) | [L685](../../bugs/L685.md) | `TestSettingsCanBeBroughtForward` |
| [signed-revocation-misses-the-next-key](record/signed-revocation-misses-the-next-key.md) | [X683](../../bugs/X683.md) | `TestARevocationOfAllFailsIfALaterKeyIsLeft` |
| [status-passes-a-committee-that-signs-nothing](record/status-passes-a-committee-that-signs-nothing.md) | [W1212](../../bugs/W1212.md) | `TestAMemberThatOneCallsALiarAndAnotherAbsentIsNotCountedOn` |
| [undone-policy-pays-a-customer-twice](record/undone-policy-pays-a-customer-twice.md) | [L1124](../../bugs/L1124.md) | `TestABlocksValueComesOffThePayoutOfWhoeverHasGotIt` |
| [exit-through-fallback-is-called-refused](tools/exit-through-fallback-is-called-refused.md) | [W1860](../../bugs/W1860.md) | `TestAnExitThatAFallbackMayHaveTakenIsNotCalledRefused` |
| [page-keeps-an-old-fork-schedule](tools/page-keeps-an-old-fork-schedule.md) | [W1862](../../bugs/W1862.md) | `TestEachRequireHasTheForksReadAnew` |
| [reboot-after-a-member-is-back-counts-as-a-move](tools/reboot-after-a-member-is-back-counts-as-a-move.md) | [M1853](../../bugs/M1853.md) | none: its rule is gone |
| [reload-beside-a-dead-beacon-node-is-refused](tools/reload-beside-a-dead-beacon-node-is-refused.md) | [M1849](../../bugs/M1849.md) | `TestAReloadAddsNodesOfBothKindsBesideADeadBeaconNode` |
| [reload-takes-a-refused-execution-token](tools/reload-takes-a-refused-execution-token.md) | [M1847](../../bugs/M1847.md) | `TestAReloadTriesAnExecutionNodesNewHeaders` |
| [restore-loses-a-stopped-pool](tools/restore-loses-a-stopped-pool.md) | [M1845](../../bugs/M1845.md) | `TestABackupHasTheDefinitionOfEachSharesPool` |
| [second-stop-overwrites-a-definition](tools/second-stop-overwrites-a-definition.md) | [M1851](../../bugs/M1851.md) | `TestAStopKeepsTheDefinitionOfAnEarlierPoolOfThatName` |
| [service-keeps-an-old-fork-schedule](tools/service-keeps-an-old-fork-schedule.md) | [W1862](../../bugs/W1862.md) | `TestEachRequireHasTheForksReadAnew` |
| [stuck-fallback-outranks-a-node-with-no-events](tools/stuck-fallback-outranks-a-node-with-no-events.md) | [M1852](../../bugs/M1852.md) | `TestAStuckSpareDoesNotOutrankANodeThatRefusesOnlyItsEvents` |
| [stuck-fallback-outruns-a-healthy-node](tools/stuck-fallback-outruns-a-healthy-node.md) | [M1844](../../bugs/M1844.md) | `TestAStuckSpareDoesNotOvertakeAHealthyNode` |
| [upgrade-passes-a-lost-definition](tools/upgrade-passes-a-lost-definition.md) | [M1846](../../bugs/M1846.md) | `TestAnUpgradeIsRefusedOnceASharesDefinitionIsGone` |
