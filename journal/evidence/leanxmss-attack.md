# The first attack on distributed leanXMSS

**2027-01-08 · eight bugs, all mended**

**Result:** No way was found to give a leaf two uses, to get a secret to a seat that must not have it, or to have the plan mix withdrawal addresses. Five bugs could lose a key, or put stake under one that the members cannot sign with.
A model that wrote none of the code did this, by reading and by tests. It proves nothing of the construction.

## What was wrong

Each test was seen to fail without its fix.

| Bug | What happened | Fix | Test |
|---|---|---|---|
| L290 | `pool stop` stopped a validator whose leanXMSS key was registered. Its keystore signs nothing under Izar, and no stop is undone. `check` then called its sources well, though their stake would go under a key with no signers | The stop is refused. The sources of a target that was stopped before its registration get another | `TestIzarKeysThatCountForbidAStopAndOutlastASecondImport`, `TestTheSourcesOfAStoppedTargetGetAnother` |
| W291 | With three vaults from before the ceremony, `check` said `crosses`, and the fourth member had no concern about it. Until the fork no duty uses the key | `plan`, `register` and `check` ask the members. A holder names the fellows that fail its challenges | `TestIzarKeysCrossOnlyWhileTheirMembersHoldThem` |
| T292 | The pool took a certificate that any four keys had signed. So whoever could put a file into `izar/` could have a key of their own registered, and a second machine's `check` of that file passed | The signers must be the log's committee | `TestIzarKeysThatTheCommitteeHasNotMadeAreNeverRegistered` |
| L293 | While one honest member restarted, a newcomer took a liar's coin key, and derived all later ones from it. Once the liar was replaced, its successor refused the two that differed, and only two members could ever sign | Such a key counts as unconfirmed, and is asked for until both holders agree | `TestAKeyThatWasTakenOnALiarsWordIsMendedLater` |
| L294 | A newcomer dropped its checked mask keys if a liar spoilt a coin key. The documents then said to stop the leaver, the only honest holder of one of those | It keeps them. The advice is to replace the liar while the leaver runs | `TestANewcomerKeepsItsMaskKeysThoughALiarSpoilsTheRest` |
| T295 | A thief of the hot key could halt and erase members that had signed a certificate which another had installed. That validator could never get a key. The ceremony's author knew of this | Such a member asks the others first | `TestAThiefOfTheHotKeyErasesNoCeremonyWhoseKeyExists` |
| M296 | `--can-stop` counted on a peer that had lost its table | That peer no longer calls itself sound | `TestIzarKeysThatAFellowLacksForbidOurStop` |
| M297 | A newcomer fetched tables with no look at its disk, which the slashing store needs. A certificate could name a VRF tree of any size | The ceremony's reserve holds here too, and sizes are bounded | `TestNoKeyFillsANewcomersDiskOrTakesItsProcessorForDays` |

The lab had a bug too: its liar crashed when it was asked for a table. It now sends a false one, which no member takes: `TestIzarKeysTakeNoTableFromALiar`.

## What held

The first three rows are sweeps in virtual time, each run once and not kept. The first two lacked only T295's fix.

| Attack | Result |
|---|---|
| A backup at each of a meeting's 31 messages, restored after the ceremony: at one member, and at three at once | One member always came back with the same key and proof. Three did in 11 runs. In the other 20, two or more stayed without secrets, and the fourth member said so |
| 24 drawn runs of 200 slots with blocks. Two moves and a refresh ran beside redrawn duties and a kill every 1 to 8 slots: of the worker or the whole, with empty stores, old stores, old vaults or lost tables. Half had TPMs. None had a liar or a vouch | No leaf had two uses. After a last refresh, each member had its parts, and each duty of the last 7 slots landed |
| 16 more such runs, with a liar in the duties throughout, and vouches after starts at members whose vaults were current | The same |
| A refresh, the standing rule, and a second import, under Izar | They work, and each now has a test |
| One attestation under two randomizers | The record in memory refuses it, in any generation. After a start the low watermark does, and after a restored disk the start slot and the plan. `TestAnAttestationGetsNoSecondRandomizerAfterAStartOrAMove` |
| The offer of 8 leaves, by reading | A coin share spends no leaf. A liar can choose among 64 codewords at most, which is 6 bits |
| The mutants of the model's controls | All 20 were caught. Two controls had none listed, and the rule on proven starts under Izar had no test. Both are made up for |
| Derived coin and veil keys | [Now in the model](../../model/xmss/README.md#coin-and-veil-keys-after-a-move), with four controls. They hold against any leavers and a liar from two seats. Drawn keys would also heal a stolen vault at a refresh |
| The messages and checks of `base/mpc`, by reading | Nothing was found |

## Left as it is

- Two members that lose their vaults lose the key, as they do a BLS key of four. So do a dead leaver and a member that withholds their common mask key.
- With the leaver down, `pool replace` ends before the newcomer has its part. The members' concerns show that.
- `pool status` and the page do not ask the members for their keys.
- Two newcomers that one liar has given different keys, and that ask each other at the same moment, may swap them again and again once the liar has left. That takes three replacements, and was not run.
