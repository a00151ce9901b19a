# The cut-over to the chain's log: what is done, and what is left

## Take these first

1. The lineage in an opening, which closes [S170](../bugs/S170.md) and [M160](../bugs/M160.md), has a model and tests, and has had no attack.
2. **No two attacks in a row have found nothing.** [The first](chain-log-first-attack.md), [the second](chain-log-second-attack.md) and [the third](chain-log-third-attack.md) list what they left out.
3. [The drawn histories](#the-drawn-histories) say how many of the 10,000 seeds have run.
4. [The runs on a real chain](interop.md#with-the-pools-log-on-the-chain) say which parts of `make interop` have passed. No execution node but geth has been run.
5. `TestNoCrashKeepsAFreedSeat` and `TestNoCrashExportsAHistoryThatTheMembersDoNotKeep` each failed once under load, and are **not traced**. Their output was not kept. 1,352 further crashes of the two passed, on three busy cores with 3 to 16 threads, most of them on the code as it was merged.
   Under the race detector with several threads they die of [a fault in Go](../bugs/J5.md), which may or may not be what was seen.
6. [Second readers](changed-tests.md#the-cut-over-read-again) have checked the changed tests, and say what stays weaker.

## The fold

`keys/mandate`, `keys/poolstate`, `keys/mandatefile`, `keys/manifest`, `keys/clusterfile`, `keys/poollog`, `lab/testpool`, `lab/oldlog`, `pool/migration` and `model/chainlog`.

**Done.** The fold, its snapshot, the files, the old fold, [the migration](../decisions/migration.md) with [its runs on the earlier programs](migration.md), and the pages on formats. [The decisions](../decisions/fold.md) have the departures from the design, and the costs.

**Left.**

- [M161](../bugs/M161.md) is open. [One attack](chain-log-third-attack.md) on the migration found S170.
- Before its migration, this release only shows a pool's status and exits its keys. A committee that is split evenly between the releases can do no exit, and with over f witnesses upgraded it does not clear a restart of all its members.
- An opening finishes at most 256 logged moves. Only a test in virtual time has such a move, with entries and limits that it writes itself.
- `pool migrate` reads the notes of takeovers beside the guardian keys that are at hand. `pool sign` reads none.
- A log copy in a file cannot show that its records are the chain's. `splitkey verify` prints the word, and reads no node.

**Tests.** None waits for porting.

| In `keys/poollog` | Now |
|---|---|
| `rules_test`, `rule_test`, `moves_test`, `returns_test`, `takeover_test`, `fuzz_test` | The old fold's cases stay, over `Fold`. Each whose subject is on the lane is also in `keys/poolstate` |
| `placement_test`, `policies_test`, `arrival_test`; the delay, cancellations and hot keys of `notices_test`; the bound on waiting mandates | in `keys/poolstate` |
| `vote_test`, `cancellations_test`; the takeovers of `notices_test`, `bounds_test` and `takeover_test` that concern a copy which follows one | gone with the vote, the notes and the branch. What a takeover's entry needs is still tested |
| the sizes of the old log's largest entries | gone, since none is drafted any more |
| `TestVerifyAResharing`'s case that a handover names no sharing | It holds for the old statement, and is reversed for the new one |

Of the mutants in `keys/poollog`, 41 went with their subjects. Those of surviving rules now lie in `keys/poolstate`, beside one for each control of the models that the fold decides.

## Reading the chain

`node/logkeeper`, `node/startcheck`, the start check in `core/recovery` and `core/slashing`, and their wiring, settings, status, doctor and alerts.
[The decisions](../decisions/chain-log.md) have the departures from the design.

**Done.** Readings from several nodes, records from operators where a node has lost them, a snapshot, the old log's fetch, views over the links (version 11), and plans of the old release as views during a migration.

**Left.**

- A pool's state now stays in memory, at about 500 bytes for each validator of the pool. It used to be dropped after a minute without use.
- An operator with no record of a pool fetches each body with a request of its own, and checks each proof. That was not measured on a large pool. [The storm](../decisions/mass-start.md#the-whole-storm) has 600 operators that follow a log of 40,000 keys as it grows.
- On a real chain before genesis, geth has no finalised block. So a start gets its first view in slot 0. An operator that first reads a record of the genesis from geth has it final only in epoch 4.
- The simulated chain withholds no payload under Gloas.
- Only a person can delete records that a lying node gave as final.

**Tests.**

| Before | Now |
|---|---|
| `node/logkeeper`: the tests of votes, tellings, excuses, hearings, bystanders, notices, dropped entries and the gossip of entries; `cmd/splitkey/hear_test` | gone with their subjects |
| its tests of damaged and restored files, room and definitions | ported. Passes are gone, with their test |
| `TestAnIdleLogLeavesMemoryAndComesBack` | gone: see above |
| its two tests that a slow log holds up no other pool | ported, in `slowlog_test`. `TestAStartDoesNotWaitForAPoolsLog` in `node/operator` stays |
| `core/recovery/clearing_test`: doubts by a stored plan, late watermarks and takeovers | gone. No stored plan ends a doubt now. The other cases are in `startcheck_test` |
| `lab/virtual`: `clearing_test`, and M20's two tests in `clearingcosts_test` | `startcheck_test`, unmarked, with dead execution nodes in the place of dead witnesses. Runs with a switch are longer, since that takes four epochs |
| `wholeimages_test`, `oldimages_test`, `forgottenstop_test`, `bystanders_test`, `lostwitness_test`, and S26's tests in `forgetfulwitnesses_test` | `TestRestore`, unmarked: a move, a stop and a second import, each with seven ways to restore. All other operators are off, and the old generation may cast no vote at all |
| `olddisks_test` | `restore_test`. Now every operator is restored, and so may its node be. Reorgs and killed commands stand for takeovers and cuts |
| `witnessstart_test`, `fullrefusal_test`, the takeover's case of `clearing_test` | gone with their subjects |
| `TestThePoolsStatusNamesTheCureForMembersInDoubt`, and the check of the cause `policy_lacking` | `lab/virtual/poolstatus_test` |
| `earlierlog_test` | 16 slots longer |
| `lab/sim`, and the rigs of `core/engine` and `lab/adversary` | get a view in the place of a testimony |

Each control of the model for readings and views has a mutant, named `view-*`. The mutants of the witnesses in these packages went with their subjects, and so did `ended-check-ignores-a-proved-history` and `adopted-plan-clears`.

## An operator's side of a key's life

`node/keymanager`, `node/dealing`, `node/handover`, `node/doppelganger`, `node/sharesync`, `node/keyenv`, `keys/keyapi`, `keys/dkg`, `keys/sharedb`, `lab/cheat`, `lab/devnet` and `lab/virtual`.
[The decisions](../decisions/members-handover.md) have the departures from the design.

**Done.** Dealing on a head's order, proofs of switches, pending shares, handovers and certificates with no command, erasure, each import's check, exits, top-ups, accusations, policies and freeing. A vault of version 2 opens whole.
`TestAPoolCreatesImportsRestartsReplacesAndStopsByTheChain` runs a pool's whole life in virtual time. `scenarios/tiny.yaml` holds with real processes, and makes its keys on the ledger.
So do the tests of `e2e` that replace a dead operator, race two copies, and mend a cheat's seats. A third of the turns of `TestKillsAtEveryStepOfADKG` pass, with 42 kills.

**Left.**

- Peers of `943b0e31` do not answer `ShowSwitch`. So a switch needs 2f + 1 upgraded members in both committees.
- `.ci/run` has since run the tests of `e2e`, the scenarios in virtual time and `make day`. No run of `make key-faults`, `make rebalance` or `make wrong-fields` is on record.

**Tests.** None waits for porting. [The changed fault tests](changed-tests.md#the-chains-log-handovers-and-imports) have a table of their own.

| Before | Now |
|---|---|
| `node/keymanager`'s tests | written anew by subject: `dealing`, `handover`, `imports`, `ending`, `room`, `policies`, `authority`, `accuse` and `leaving`. Those of the follower and the peers are in `node/sharesync` |
| its tests of takeovers, slow logs, echoes, unnamed verdicts and postponed checks; `keys/sharedb`'s cases of takeovers | gone with their subjects |
| its tests of handovers that are passed on | `TestALateHandoverOfLiarsStopsAllOrNone` and its neighbours |
| `lab/virtual`: `begunrival`, `doubtedrefresh`, `droppedhandover`, `droppedhistory`, `droppedimport`, `missedtakeover`, `reopened`, `returnedimport`, `returnedrestored`, `unseen`, `unseenhistory`, and the takeovers of `firstshares`, `losthistory` and `lostwatermark` | gone with takeovers. `TestNobodyHandsOverForASwitchThatAReorgHasDropped` has the chain's way to lose a record |
| `flood_test`, `framed_test`, `TestMembersRefuseAFarSigningLimit` | gone: a mandate needs no pass to reach the log, a pool cannot fork its log, and the pool names no watermark |

Of the mutants in these packages, 13 went with their subjects, and so did four whose tests in `lab/virtual` are gone. Each control of the model that an operator's dealing or handover decides has one.

## Claims

`pool/claims`, `coordinator/claims.go`, and the stop of a key that the pool never had. [The decisions](../decisions/claims.md) have the choices.

**Done.** `pool import` claims each new key, `pool stop` releases it, and `pool import --risk-slashing` releases a stuck one. Each control of the model has a mutant, named `claim-*`.

**Left.**

- `pool status` shows a held claim only if its import or its stop has used this store.
- With `--transactions`, an import takes one more run, since the mandate and the claims go into two files.
- The mutant of the contract's count lies in the Go twin, and none in the Solidity.

**Tests.** [The changed fault tests](changed-tests.md#claims) have a table of their own.

## A pool's commands

`pool/*` but for `migration` and `claims`, `cmd/internal/poolcli`, `docs/pool.md`, and the pool's tests in `e2e`. [The decisions](../decisions/pool-on-the-chain.md) have the departures from the design.

**Done.** Every command runs on the chain's log, with its quote, its waits, resending after a reorg, and a file for another wallet. `pool payer` and `pool deploy` are new.
Commands, the page and the mender go to a spare execution node. An old folder's owed policy, plan and notes of imports are read.

**Left.**

- [The costs](pool-commands-cost.md) are measured up to 2,048 keys, on the simulated ledger. Each command still reads the snapshot and all headers, and `pool apply`, a draft for an offline guardian and `cluster.json` read every body.
- `pool deploy` and `pool payer` keep the execution node that answered first.
- A thief of the hot key can hold up a move with eight attempts, until they expire or the guardian names a new key. With witnesses it could not. That is [M165](../bugs/M165.md).
- A given-up key shows in a folder that has lost its deposits only once over f members have found it on the chain.
- The walk-through of `docs/pool.md` takes seven minutes, since each change waits for finality. So CI runs it in three parts, and only `make whole-pages` as one.

**Tests.** The old files of `pool/coordinator` are in `943b0e31`.

| Before | Now |
|---|---|
| 64 files on takeovers, dropped entries, hearings, witnesses, notes of imports and unproved histories; all of `pool/logwriter`; `poolcli`'s tests of `--risk-slashing`, of takeovers in a draft and of certifying again; `e2e/takeover_test` and `refresh-after-lost-witnesses.sh` | gone with their subjects |
| `firstshares`, `heldimport`, `laterstart`, `loggedhistory`, `losthistory`, `oldimports`, `ownershistory`, `silenthistory`, `stuck`, `forgedstore`, `chosendigest`, `thiefstop`, `unuseddraft`; the cases of other files in which the hot key logs a sharing or a watermark with no proof | gone: a switch has a proof, and a second import is a generation. `TestASecondImport` has what is left of them |
| `rival`, `secondlist`, `slowreader`, `uselessanswers`, `unlisted`, `outdated`, `crowd` | gone with the witnesses and the notices. An exit beside an unfinished stop is in `TestAnUnfinishedStopGivesNoHistory` |
| the cases of `pace`, `pooldeath`, `reshare`, `restore`, `mend` and `leaving` in which the command collects handovers | gone, since the members do that. `TestAStalledHandover…` and `TestTheMembersFinishASwitchWithNoCommand` take their place |
| the cases of `mend`, `leaving` and `moves` that ask one member with no command | `node/keymanager` tests these rules. Nobody has compared the two lists case by case |
| policies and their series, top-ups, exits, notes, the store, restores, moves, seats, Byzantine members, crashes at every step, random histories, the mender, stops, secrecy, limits, hostile fields | ported. They found the six bugs that the commit "Port the pool's tests, and mend what they found" lists, and that a second run did not wait for a killed run's record |
| `AStolenHotKeyMovesNoShare…`, `AThiefsKeyDoesNotPassForTheImport`, `AThiefsAttemptsDoNotBlockANewcomer`, `AnotherPoolCannotTakeAnOperatorsID`, `OtherMembersUnderAMandatesTicket…`, `AnOperatorKeepsToItsOwnConditions`, `OneTicketDoesNotBypassTheCapacity`, `ARestoredMemberObeysNoReplacedGuardian`, `TheAdviceOnAnotherPoolsPendingShare…`, `TheLargestHonestMessagesFit`, `ARefreshOutwaitsMembersThatHaveJustStarted`, `AMemberWithNoBeaconNode…`, `APoolKeepsItsChainSpec…`, `ASeatlessByzantineOperatorIsAskedLittle`, `AFalseAnswerDoesNotBlockAnImportForGood`, `TheNewHotKeyDoesNotWaitBehind…`, `AFalseEntryLeavesTheStoreWithAWarning` | ported. One found that members hung up on the largest mandate for exits. [The changed tests](changed-tests.md#the-pools-commands-after-the-merge) say how each differs |

Of the mutants in the old coordinator and `logwriter`, 42 are deleted. Most went with their subjects. `leave-any-command-stops`, `leave-history-from-the-log`, `leave-open-stop-stalls` and `pool-forgets-its-genesis` have successors of the same names.

## The drawn histories

[`lab/histories`](../../internal/lab/histories/doc.go), whose package comment lists the promises.

**Done.** The histories run the real commands, key managers, log keepers and start checks on the simulated ledger. Beside the earlier faults they draw:

| | |
|---|---|
| Machines | Any number go back with their execution nodes, which stand still or follow a sparse fork. One member may run on with no news at all. Members crash while they save a limit, or just after a handover |
| Liars | At most f cheats, which hand over against the rules and give each member its own view back. With those whose nodes lie or show a busy fork they are 2f |
| The chain | Reorgs, no finality, no blocks, censored transactions, and faults of the pool's own node |
| Writers | Up to three copies of the folder, each killed at any step or time. A thief with the hot key races them, and forges and replays records. The guardian names a new key. Strangers write, copy and name the hot key in their seals |

**Seeds.** About 2,200 histories ran, at 1 to 1.5 s of one core each, with the draws and judges growing meanwhile. None gave a key two committees, lost a key through a command, or let a key sign under an import's history.
The last 528 began at seed 2,060,001, on the code of `0ca7e3a9` before its merge, and none failed.
Nine of the cases that its tally requires did not come up in those 528: five crashes at single steps, and four of the standing rule.

A later sweep covered 10,000 seeds from 3,100,001, **in three parts, on three commits.**

| Code | Histories | Result |
|---|---|---|
| `e244d8d9`, before its rebase | 3,744. The sweep then died, of an unknown cause | One failed: 3,102,424 |
| `2649ec22`, with the mended judge | 736, from 3,103,744 to 3,104,479 | None failed |
| `618da241` | 5,521, from 3,104,480 to 3,110,000 | None failed |

In 3,102,424, `pool resume` named a member whose clock was five epochs slow, and left it without the certificate. That member rightly read no block from its future, so [the judge was wrong](changed-tests.md#the-judge-of-pool-resume-after-seed-3102424).
The seed passes with the new judge, and fails once its clause on clocks is taken out. The sweep's first 300 histories of imports passed with that judge too. That seed's history differs a little from run to run.

**Bugs found.** All are fixed. The first four have tests in `pool/coordinator/moves_test.go`, which fail without their fixes. Seeds are as first seen: the draws have changed since.

| Seed | Bug |
|---|---|
| 2,002,193 | A `move` or `resize` that the planner refused dealt whichever move was open, and succeeded. So did one whose mandate a rival replaced in the same block |
| 2,010,007 | If new shares were lost before their handover, `replace`, `move` and `resize` succeeded with nothing done, while the former members kept the key |
| 2,020,114 | `replace`, `move` and `refresh` took an unfinished import for their own change, and succeeded |
| 2,000,027 | If every member had lost a key, its stop never got a certificate. The owner got no history, and could not import the key again |
| 2,200,745 | A `move` whose switch another writer had logged after its survey succeeded before any handover. `othermoves_test.go` has it |
| 3,000,184 | `pool resume` gave no certificate to a member that had only an earlier import, and did not name it. `oldmachines_test.go` has it |
| 2,030,381 and 2,050,190 | Two errors repeated for ever and named no cure: for a newcomer that is gone, and for a new key that lacks one share |

**Planted bugs.** Sixteen mutants name a history, and each kind of failure has one.

| Failure | Mutants |
|---|---|
| two committees | `view-from-any-reading`, `view-from-a-sparse-head`, `handover-before-the-limit`, `leave-stop-stores-no-limit`, `stored-limit-not-in-service`, `low-watermark-not-in-service`, `first-certificate-on-the-head` |
| lost | `erases-without-proofs`, `leave-erase-on-the-mandate`, `leave-erase-on-the-node` |
| history lost | `import-drops-the-given-history` |
| stopped | `handover-for-one-watermark` |
| not done | `failed-job-counts-as-done` |
| forged | `fold-no-proof` |
| two logs | `head-taken-for-final` |
| pushed out | `rule-accuses-at-once` |

Seven others survived 40 histories each, since free draws seldom put all faulty members into one committee at one moment. One kind of history now does, and each of these names a seed:

| Mutant | Caught in, of histories of its kind | By |
|---|---|---|
| `view-of-few-members`, `view-any-answer-agrees` | 12 and 10 of 16 | two generations that could sign |
| `stored-limit-rises`, `logged-pending-share-dropped` | 14 and 2 of 16 | a new check of each member's own vault |
| `refused-limit-ignored` | 2 of 24 | a new check of each handover |
| `fold-any-seal`, `fold-counts-again` | 10 and 5 of 16 | a stranger that seals dropped entries, or copies a cancellation |
| `claim-not-needed` | 3 of 16 | two pools that could sign |

`handover-alone` survived 24 histories in which lying nodes can show a dropped switch, and only its own tests catch it.
`TestEachControlHasAPlantedBug` holds each control of the model to a mutant, but for `readsEarly`, whose rule has no code until there is a second version.
No planted bug has tripped the checks of deposits, of two certified sharings of one generation, of a certificate that cheats could complete, or of a replaced hot key.

**Not drawn.**

- The engine, and so a start that is cleared by a vouch. A stand-in clears starts by plans.
- A thief of the guardian, and one that uses up the hot key's allowance.
- The migration, peers of the earlier release, and exits and top-ups during faults.
