# The advice on a stop, the waves and placement: what was run

## Cases

Each of these passed on real processes, with and without its control: can-stop-drops-reservations-in-a-blip, can-stop-forgets-its-detours, can-stop-ignores-a-coming-activation, can-stop-counts-on-a-stuck-fellow, waves-forget-the-members-that-still-sign, retired-operator-keeps-all-from-stopping, liar-hides-behind-two-honest-members, two-liars-make-members-lack-shares, rare-client-sits-in-every-committee, colours-put-a-threshold-in-one-region and import-breaks-the-colours-in-silence.

can-stop-ignores-a-move-to-us and can-stop-forgets-an-exited-sync-member have only notes. `TestTwoNewcomersOfAMoveDoNotBothHearYes` and `TestAnExitEndsNoSyncSeat` stand for them, in virtual time. The lab's chain still ends a sync seat with the exit, so that test's nodes add one.

## Tests that failed without the fixes

| Test | Before |
|---|---|
| `TestWhoeverIsToldThatItMayStopCostsNoDuty` | 2 of 10 draws fail, also on `271d28d6`. It draws moves, new keys, cuts, detours, deaths and waves. It sends no deposit, so it judges a new key by who hears yes |
| `TestDrawnPlansKeepAllPromisesAtOnce` | of 400 plans, 56 crowd an operator and 4 expose a label |
| `TestTwoNewcomersOfAMoveDoNotBothHearYes`, `TestAnExitEndsNoSyncSeat`, `TestTheOnlyCarrierOfADetourMayNotStop`, `TestARetiredOperatorThatSignsNothingIsNobodysDependent`, `TestACommandThatBreaksTheColoursSaysSo` | each fails |

The tests in `monitor/canstop_peers_test.go` use new fields, and were not run on the earlier code.

## Tests that changed

A second reader (a model) read these, and found each as strict or stricter.

| Test | Change |
|---|---|
| `TestAValidatorThatIsNotActiveHoldsUpNoStop` | goes by the chain's status, since the engine no longer lists inactive validators |
| `TestPeersTellAnOperatorOfAPoolThatItHasForgotten` | pins the witnesses. `TestOnlyOverFLinkedMembersShowAForgottenPool` has the threshold |
| `TestANewcomerTakesItsLeaversPlaceInTheWaves` | wanted a leaver that still signed in no wave. It now asks before and after the handover |
| `TestAPeerThatWasLateOnceIsPromptAgainWithinThreeEpochs` | lost its mark |
| the mutant `superseded-share-signs` | drops the same check, from the line that it has moved to |

## A plan's time

40,000 validators over 600 operators, three runs each, in seconds. The three cores were busy with other tests, so only the size of these counts.

| Clients | Before | After |
|---|---|---|
| four, spread evenly over the colours | 1.6, 1.1, 0.7 | 0.5, 0.5, 0.6 |
| two, and the rarer nearly all in one colour | 4.8, 3.3, 2.6 | 2.8, 7.8, 7.9 |

## Not done

No pool of 600 operators has upgraded with these changes. `pool waves` was not timed on a large pool that has been reshared.
