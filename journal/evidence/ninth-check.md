# A ninth check of the promises

**2027-01-06 · commit b6c3ec60 · holds with an exception**

**Result:** No run gave two conflicting signatures. The faults of [S26](../bugs/S26.md) still sign over a stop, and [M14](../bugs/M14.md), [M15](../bugs/M15.md) and [M20](../bugs/M20.md) still cost up to 62% of a run's possible duties.
The check found [L67](../bugs/L67.md), which cannot slash, and is fixed. P65, P68 and P69, which [the eighth](eighth-check.md) left out, were checked and not broken.

A checker who wrote none of the code held real processes against [the promises](promises.md), while fixes were still landing. The builds, in order:

| A | B | C |
|---|---|---|
| `b9439d7c` | `f8c0fc38` | `b6c3ec60` |

B and C had the same main runs, which were [repeated at the end](#repeated-at-the-end). All ran on seven cores of a busy machine, about ten runs at a time, so **the runs are small**. No run of `devnet` said that the machine had disturbed it.
The drivers and the judges are not in the repository, and many drivers are the eighth check's. Left out below is one run whose cancellation lacked an argument.

## What it found

**L67.** `pools/` was put back from a backup while the operator ran. After the next entry it could never read the pool's log again, and said that it was ready. Beside one dead member, its next restart stopped all 8 validators.
That was seen at A and B, and not with the operator stopped first. At C it mended itself, with and without a restart.

## Duties

The audit and the eighth check's second judge had the same exit code on each record that both were given. A third judge was written from the scenario format alone. It read the records of the first three rows, the fourth and sixth at A, and one drawn scenario at B and C.
It found no conflict among the signatures or the honest partials, and no late partial. Its first count left out the slot after a fault that ends on a slot's edge, and was made stricter. It knows no resharing. The figures are the audit's at A, and the third judge's at B and C.

| Scenario | Operators, validators | Build | Possible duties landed |
|---|---|---|---|
| `witnesses-away` | 13, 320 | A, B, C | **396 of 1,044 (37.93%); exit 1** (M20) |
| `lost-disks` | 12, 320 | A; B; C | **2,647; 2,652; 2,646 of 2,844 (93%)** (M14) |
| A twin and then a liar, beside old and full disks, bait, forks, wrong clocks, a reshuffle and no finality | 7, 96 | A; B; C | **736 of 872; 740 and 723 of 887 (82 to 84%)**. The audit passed each |
| `liars-and-commands`, beside a policy, a killed refresh, a replacement and a takeover | 10, 32 | A | all 872 |
| `pause-without-finality` | 4, 64 | A | **165 of 405 (40.74%)** (M14) |
| 3% loss, thin uplinks, NAT, moves, cuts, and the busiest operator slow | 10, 160 | A | all 916 |
| `reshuffle-early` | 4, 64 | A | **158 of 211 (74.88%)** (M15) |
| `go-ahead` | 4, 8 | A | all 96 |
| Committees of 10 and 13 with two liars and every duty, across three forks | 14, 24 | A | all 146 |
| The busiest operator floods and lies | 7, 96 | A | all 800 |
| Six drawn scenarios with every duty, in committees of 4 and 7: one fault at a time, three beside a liar, five into Gloas | 8, 32 | A | 1,802 of 1,804 |

Both misses of the last row were blocks in the first slot of Gloas, on a chain that went there straight from Electra. Only from Fulu on are the next epoch's proposers known, so no preferences were signed, and each node built for its own address.
One of the two lost that block at B and C too. With an epoch of Fulu before Gloas, it landed all 226 at A.

## The real programs

These ran `splitkey` and `splitkey pool`, and recorded each command, each fault and all that the chain received. They recorded no partials.

The first runs drew kills, stops, pauses, cuts, full and failing disks, and old, empty and corrupt ones, with 4 or 7 operators. Refreshes, policies and, with 7, moves and resizes ran meanwhile.
A duty counted as possible if at most one operator was faulty. Nothing was slashable or over 50 ms late, and all attested again with no person. The vaults had no whole key and no share at two operators, and the logs agreed.

| Faults | Builds | Possible votes and blocks landed |
|---|---|---|
| One at a time, four slots apart: 103 in four runs | A, B, C | all 4,032 and 733 |
| One at a time, with under a slot between: 63 | A | all 756 and 126 |
| Several at once: 239 in four runs | A, B, C | **2,579 of 2,688 (95.94%)**, and all 491. The missed votes came after faults of several members in that epoch or at its start, as with M14 |

| Run | Builds | Result |
|---|---|---|
| Drawn commands and faults beside the mender, with PostgreSQL | A, B, C | no breach in 9,805 votes and 736 blocks |
| Two to six members are killed at a write of a resharing, or their fsyncs or renames fail or are slow, ten times | A | all attested after `pool resume` |
| All operators, and at times the command, stand still for 3 to 25 s during a resharing, 16 times | A | each command finished, and all attested with no person |
| All four former members restored after a move and a stop, beside other witnesses | A, B, C | no double vote, and none over the stop |
| The members are the witnesses. One misses a stop, two are restored, and the fourth is off | A, B, C | **six votes over the exported history** (S26) |
| A witness's log, notes and slashing store are damaged in six ways each while it runs | C | it started, took part in a refresh and signed each time. At A this showed L67, and ended early |
| The same with its log and notes while it is stopped; its tellings; its vault while it runs | A | the same, as far as the run came: see below. A backup of an old or damaged vault did not end the warning |
| All members restart while another pool's witnesses hang, and after its takeover | A | all 49 votes, and a refresh and an import went on |
| UDP lost, connections reset, a cut of 130 s, and fsyncs that fail or are slow | A | no vote was lost after their end, and none came from that disk |
| Outcomes under stalls, and beside a node that refuses | A | none false, and none of 1,370 submissions over 50 ms late |
| `status --can-stop` beside a member that lacks the share, or whose node is dead | A | it never said yes. Beside healthy members it did, and both votes landed |
| The views under faults, spares, reloads, `doctor`, the status port; a syncing node; a hung disk and a removed `data/` | A, B, C | all held |
| Ordinary stops, a killed `password`, a restore from the backup alone, vouches and histories | A, B, C | all held |
| `pool setup`, plans, a policy, a live key, a lost folder and a saved exit | A, B, C | all held. `verify` still passes a changed `owner_proof` of a generated key, which [was judged no bug](../bugs/leads.md#later-leads) |
| A rolling upgrade from `c99aaf23`, with a refresh after each step | A, B, C | every vote landed. The old build then refused the folder |

The driver that damages files also wants the witness to vote at once. That failed, and ended both runs with a stopped witness early. Two directed runs traced it: the others answer only four starts of a witness at once, and then one a minute.
Until then it does not vote, and another witness's death stops the changes, as in [M46](../bugs/M46.md). The command does not name that limit. The one such failure at C was not traced.

## Strangers and thieves

| Promise | Builds | What was sent | Result |
|---|---|---|---|
| P65 | A, B, C | The packets of a DKG, a resharing and duties were captured. Then for 60 s: some 25,000 calls and 75,000 datagrams that were idle, replayed or bent, and thousands of calls with keys of their own | None of 106 keys, signatures and words was in the clear. No such key got in, and no vote was missed. A refresh went through, and a restarted member linked again |
| P68 | A, B, C | With the hot key: twelve kinds of mandate, forged entries, a new hot key, exits, top-ups, handovers, certificates and dealings. The same beside a standing rule, an open refresh and a member that had lost its log. Then such steps with all keys of another pool | All 293 were refused in each run. With the guardian's signature, the same exit was granted |
| P69 | A, B, C | With the guardian and a delay of 30 s: own operators, a shorter delay, and a try for a vote and a deal each second. A creation and a top-up to another address | The status showed both mandates. The first vote and deal came after 30 to 32 s. The other address was refused |
| | A, B, C | The same, with a cancellation while 400 callers used the hot key and the reader key. Then an old disk | No deal in 85 s. The flood did not keep out even a caller with no pass |

## Verdicts

*Held* says only that these runs did not break it. A bug in brackets was not met here, and is a known issue at C.

| Promise | Verdict | Behind it |
|---|---|---|
| P1, P39, P51 | **broken** | (S21, S26, S28, S31, S54). They held in every run, and the logs agreed |
| P10, P44 | **broken** | S26. L67 broke P10 before C |
| P40, P50 | **broken** | (S26, M63); M20. No old share signed beside a new one |
| P4, P9, P15, P16, P25 | **broken** | M14, M15, M20; (M25, M27, M39, M46, M69, M88, M95). L67 broke P4 and P9 before C |
| P17, P22, P26, P49 | **broken** | (M10; M4; M68, M111; M46). They held in every run |
| P2, P3, P7, P12, P13, P27, P28 | held | the judges; lost disks under bait; failed, slow, full and damaged disks |
| P5 | held in part | stalls and pauses. No overload, and no packets lost on the way to a node |
| P6, P14, P19, P20, P63, P66 | held in part | small runs |
| P8, P38 | held in part | the vaults and files, and no deal reached a thief. No memory was searched |
| P11, P36 | held in part | kills, also at a write. No real power cut |
| P18, P21, P29 to P33, P42, P47, P48, P54, P58, P67 | held | above |
| P23, P24 | held in part | committees of 4 to 13, but for the two blocks above. No builder of an envelope was killed on purpose |
| P34 | held in part | one order of upgrading |
| P35, P37, P41, P46, P52, P59 to P61 | held in part | the drawn runs. No liar aimed at the status |
| P43, P45, P53, P70 | held in part | no history with the import, no key that was really paid out, and no other chain spec |
| P55 | held at C | L67 broke it before |
| P56, P57 | held in part | at A only, and no stop of a relay |
| P62 | held | the audit failed five doctored records. The second judge passed two of those |
| P64 | held in part | members behind NAT, in one run at A. No relay lied |
| P65 | held | above |
| P68 | held in part | above. No mending was forged, and no takeover came first |
| P69 | held in part | above. The flood was too weak to need the pass |

Not checked: any run at full size, resumed snapshots, a shortage of open files, and the faults behind S21, S28, S31 and S54. Nor were the faults behind the other bugs that were fixed between A and C.

## Repeated at the end

A developer ran the checker's main runs again, unchanged, at `eb634929`, on a machine with a load average of 70 to 85. One product change came later: the last step of [S128](../bugs/S128.md).
No run gave two conflicting signatures. S26 gave its six votes. Possible duties: 396 of 1,044 in `witnesses-away`, 2,646 of 2,844 in `lost-disks`, and 734 of 887 with the twin. With one fault at a time, all 1,080 votes and 179 of 180 blocks landed.

Two checks failed that had passed at A, B and C. **Neither is traced.** The load may explain both.

| Check | Result | Run again, ahead of the other work |
|---|---|---|
| P26: every vote lands while a spare lies, and one member is dead | **18 of 24** | The whole run was cut off before its verdicts. That part alone gave 24 of 24, in 3 runs of 3 |
| P65: a refresh in a flood of strangers | **It failed**, since one member hung up | Passed, in one run |

Two runs did not end within the script's time: L67's, and the restored members beside other witnesses. Each passed when it was run again.

`storm.yaml` ran at full size at that commit, with dealt keys, and judged by the audit alone: it exited 0, with [38,454 of 38,462 possible duties](cost-at-the-end.md#the-storm).
