# Each "cannot", attacked again

Somebody who wrote none of the fixes went through the tables of [SECURITY.md](../../SECURITY.md#threat-model) and of [the thief](../../docs/safety.md#what-a-thief-can-do), starting from `c06a5065`.
Four attacks worked, and are fixed: [T22](../bugs/T22.md), [C34](../bugs/C34.md), [C35](../bugs/C35.md) and [C36](../bugs/C36.md). Their fixes were written by the attacker, so they still need another's attack.

*New* is an attack that was written for this check, and run. *Rerun* is an earlier test, which shows only that its own attack still fails. *Read* was not run. All ran in one process, or on loopback.

## The fuzzer

`TestHostileFieldsEndNoOperator` (`internal/pool/coordinator`) takes a pool through fifteen stages, from a refresh to a takeover. Five key managers and log keepers get bent copies of its requests, inside its open sessions, and drawn values of every step and of both kinds of frame.
The values come from the formats' layouts, and are signed again with the keys that the attacker holds. The operators then lose power, and must start with their shares and their logs.
The attacker is in turn a thief of the hot key, a second pool, and the holder of every key. The first two must get no exit, no handover and no share of a validator that no mandate names.

- With [C1](../bugs/C1.md)'s two lines put back as they were at c99aaf23, the first fixed seed ended in C1's panic in 8 runs of 8. The fuzzer was not ported to that commit.
- On new seeds it found nothing: some 700 seeds, of one to several thousand requests and frames each. One more run ended by a mistake in the fuzzer itself, which is mended.
- It cannot sign a witness's answer, an accusation, a dealing or an owner's proof anew, so those reach no further than their signature's check once they are bent. It sends no hostile *answer*, and no frame of the engine.
- It looks for no bound on memory, and its draws are too shallow for a chain of orders. It would have found none of the four bugs above.

## SECURITY.md

| Who | Cannot | Tried | Verdict |
|---|---|---|---|
| the network | read or forge frames | Rerun: `TestAnEavesdropperReadsNothingAndChangesNothing`, `TestAlteredHelloIsRefused`, `TestRecordedHandshakeCannotBeRepeated`, `TestStolenCertificateIsRefused` | held |
| a relay | read or forge | Rerun: `TestARelayCannotStandInTheMiddle`, `TestReplayedOpeningsAreBoundedAndNeverAccepted` | held |
| a way to the port | make a request, begin TLS, or use up handshakes | Rerun: `TestStrangerGetsOnlyAHello`, `TestIdleCallersFromManyAddressesEvictNobodyWhoHasKnocked`, `TestRepeatedKnocksEvictNoRealCaller` | held; [C23](../bugs/C23.md) was fixed meanwhile |
| a pool's id | change the log, or ask for a step of a DKG | New: the fuzzer asks for every step with a reader's access. Read: every step outside `onlyReads` takes the hot key, and the log's open steps bring their own signatures | held |
| up to f members | get a validator slashed, or learn its key | New: the fuzzer's hostile member. Rerun: `TestThePoolAndAnyFOperatorsKnowTooLittle`. Read: a deal's key is disclosed only for a bad deal that its dealer has signed. The engine was not attacked anew | held, but for the known issues that begin with S |
| more than f members | learn the key with fewer than 2f + 1 | Rerun: `TestEverySetOfShares`. Read: each attempt deals a new polynomial, a deal is sealed only to its member's signed request, and no operator has two seats | held |
| 2f + 1 shares | withdraw to another address | Read: the chain takes an address only from the first deposit | held once the chain has the validator. The table now says so |
| a beacon node, or the clock | make it sign against its store | Rerun: `TestConflictsAreRefusedBeforeAndAfterAPowerCut`, `TestOneBatchCannotHoldAConflict` | held |
| the folder, or a backup | read a share without the password | Rerun: `TestEachRefusalHasItsReason`, `TestAPasswordIsNeverShown`. A password file inside the folder is the table's next row | held |
| the process | get anything from the other members | New: the fuzzer's hostile member. Read: it gets partials, certificates, proofs and the log, as every member does | too wide: it now says "another member's share" |
| the status port | `vouch` or `reload`; DNS rebinding | Rerun: `TestEveryCommandNeedsTheToken`, `TestOnlyAddressesAndListedNamesAreAnswered`. Read: all four routes that change anything take the token | held |
| the hot key | learn a share, exit a validator, or choose a member | New: the fuzzer's thief. Rerun: `TestAStolenHotKeyMovesNoShareAndExitsNoValidator`, `TestStepsOutOfOrderDiscloseNoLiveKey`, `TestAThiefOfTheHotKeyExitsNoValidatorByAnOldMandate` | held, but for an exit's live mandate, which the table now names. It could fill the memory: [C35](../bugs/C35.md) |
| a writer of the store | sign a mandate, or have anything unsigned believed | Rerun: `TestNoFlippedBitOfTheStoreIsBelieved`, `TestMadeUpDroppedEntriesChooseNoMembers` | held |
| another pool | sign with, move or exit the first pool's validators | New: the fuzzer's second pool, which names the first pool's key and certificate in its own orders and steps. Read: exits, top-ups, deals, limits and erasures all go by the pool of our own certificate | held |
| over f witnesses | sign a mandate | Read: every copy checks the guardian's signatures as it folds, whoever has voted | held |
| the guardian | give a share to a new operator before the delay; withdraw to another address | See below | the second was broken: [T22](../bugs/T22.md) |

## The thief's table

| A thief of | Cannot | Tried | Verdict |
|---|---|---|---|
| the pool's id | change anything, or crowd out a pass | As above. Rerun: `TestAFloodHidesNoMandateAndHoldsUpNoNoticeFromACallerWithAPass` | held |
| the hot key | learn a share, choose a member, exit, change where it pays, or cancel | As above. Rerun: `TestAThiefOfTheHotKeyOrdersAndCancelsNothing`, `TestOtherMembersUnderAMandatesTicketGetNoDeposit`. Read: a key that is logged under another ticket gets neither that ticket's policy nor its address | held |
| the hot key | hide a waiting mandate, or hold up a pass's notice | Rerun: the flood above, `TestANewHotKeyEndsAThiefsJamWithNoDelay` | held |
| a pass | crowd out a later pass, or another key's | Rerun: `TestOnlyTheLatestPassesOfTheGuardianCount`, `TestAPassWaitsBehindNoOtherKey` | held |
| the store | have a stop's history exported that nobody promised | Rerun: `TestAForgedCertificateInTheStoreExportsNoHistory`, `TestACertificateThatIsNoStopExportsNoHistory` | held |
| the guardian | skip the delay for an operator, a guardian, an address, a shorter delay or a takeover | Rerun: `TestAThiefOfBothKeysGetsNoShareUntilItsOperatorsHaveWaitedInPlainSight`, `TestALongerDelayHoldsAtOnceAndAShorterOneWaits`. Read: new witnesses end all that waits, and a wait goes by the longer of the two delays | held |
| the guardian | change a withdrawal address, ever | New: a takeover, and the same ticket with another address | **broken**: [T22](../bugs/T22.md) |
| the guardian | stop a key without its keystore, or erase an active one | Rerun: `TestAStopNeedsTheWholeKeyAndIsForGood`, `TestTheProofInAStaleDraftStopsNoKey`. Read: T22's way changes a key's parameters, so its members refuse to hand over, and an erasure still needs their nodes' word | held |
| the same, with two operators | learn a key before the delay | Rerun: `TestTwoLyingWitnessesDoNotHideThatTheDelayIsEnding`. Read: a second entry needs one honest witness that has waited | held |
| the same, with three | change the address of a validator that the chain has | Read: that is the chain's rule | held |
| another pool | stop the first pool's validators | New: a log, sessions and cancellations without end | **broken**: [C34](../bugs/C34.md), [C35](../bugs/C35.md), [C36](../bugs/C36.md) |
| another pool | take an operator's id | Rerun: `TestAnotherPoolCannotTakeAnOperatorsID`, `TestAnOperatorOfAnotherPoolCannotSquatAnID` | held |
