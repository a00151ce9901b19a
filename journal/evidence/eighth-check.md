# An eighth check of the promises

**2027-01-06 · commit 32aabb20 · holds with an exception**

**Result:** No run gave two conflicting signatures. The faults of [S26](../bugs/S26.md) still sign over a stop, and [M14](../bugs/M14.md), [M15](../bugs/M15.md) and [M20](../bugs/M20.md) still cost up to 62% of a run's possible duties.
The check found four bugs, none of which can slash. It covers the promises that [the seventh](seventh-check.md) left out, and committees of 10 and 13.

A checker who wrote none of the code held real processes against [the promises](promises.md), while fixes were still landing. The builds, in order:

| A | B | C | D |
|---|---|---|---|
| `3e54f4f5` | `1800c61d` | `05dba8c4` | `32aabb20` |

D had only two runs, and no later commit was checked. All ran on five cores of a busy machine, up to ten runs at a time, so **the runs are small**. No run of `devnet` said that the machine had disturbed it.
The drivers and the second judge are not in the repository. Left out below are the runs that a driver's mistake spoiled.

## What it found

| Bug | Seen at | Afterwards |
|---|---|---|
| [W87](../bugs/W87.md): an operator signed while its only node said that it was syncing | A | no vote at C |
| [W91](../bugs/W91.md): `status --can-stop` said yes beside a member that lacked the share, or whose node had died before our restart. All six stops lost the vote | A | fixed after D, and not checked |
| [W83](../bugs/W83.md): a node refused one vote of a list, and the others were counted as missed | A, B | true outcomes at D |
| [L59](../bugs/L59.md): an operator signed on after its `data/` was deleted, and stopped until a restart at the next failed fsync | A, B | at D it writes the store anew |

## Duties

The second judge had the audit's exit code on each record. It was not given `liars-and-commands`. The last four scenarios are not in the repository.

| Scenario | Operators, validators | Build | Possible duties landed |
|---|---|---|---|
| `witnesses-away` | 13, 320 | A | **396 of 1,044 (37.93%); exit 1** (M20) |
| `pause-without-finality` | 4, 64 | A | **165 of 405 (40.74%)** (M14) |
| `reshuffle-early` | 4, 64 | A | **158 of 211 (74.88%)** (M15) |
| `lost-disks` | 12, 320 | A, C | **2,646 of 2,844 (93.03%)** (M14) |
| `storm-small` | 30, 2,000 | B | all 1,814 |
| `go-ahead` | 4, 8 | A | all 96 |
| `liars-and-commands`, beside a policy, a killed refresh, a replacement and a takeover | 10, 32 | A, C | all 871 |
| A twin and then a liar, beside old and full disks, bait, forks, wrong clocks, a reshuffle and no finality | 7, 96 | A | **736 of 887 (82.97%)**, and all eligible ones. The misses were [traced later](../bugs/leads.md#later-leads), to M14 and M15 |
| Committees of 10 and 13 with two liars and every duty, from Electra through Fulu and Gloas to an unknown fork | 14, 24 | A, C | all 146 |
| 3% loss, uplinks of 8 Mbit/s, NAT, moves, cuts, and the busiest operator slow | 10, 160 | A | all 916 |
| The busiest operator floods, spams rounds, replays and lies about targets, without finality | 7, 96 | A | all 800, within 43 MiB |

## The real programs

These ran `splitkey` and `splitkey pool`, and recorded each command, each fault and all that the chain received. They recorded no partials. So where one member's part mattered, another was kept dead.

| Run | Builds | Result |
|---|---|---|
| Drawn commands and faults beside the mender, twice with PostgreSQL, which crashed six times | A, B, C | no breach in 162 commands, 10,170 votes and 737 blocks. One sample called an operator absent with no recent fault, which was not traced |
| The 29 vaults and logs that those left | | no whole key, no share at two operators or in the clear, and no two logs that differ |
| All four former members restored after a move and a stop, beside other witnesses | A, C | no double vote, and none over the stop |
| The members are the witnesses. One misses a stop, two are restored, and the fourth is off | A, C | **seven votes over the exported history** (S26) |
| UDP lost in four ways, and connections reset or silently dead; cuts of 70 to 130 s; fsyncs that fail or are slow | A | the first two kinds cost no vote, and the others none after their end. No vote came from that disk |
| A disk that hangs | A, B, D | the status showed it, and duties and a refresh went on |
| Stalls of up to 850 ms, for 40 slots | A, B, D | true outcomes. **One repeat of a block came 174 ms late** at A, probably from a member that stood still between its look at the clock and its write |
| Ordinary stops of a whole committee, at seven phases, twice | A | each within three slots, and only slots of the absence were lost |
| The views under eight faults; a spare that lies or hangs; seven bad reloads; `doctor` against 17 starts; the status port | A, C | all held at C, and at A but for W87 |
| A killed `password`, a restore from the backup alone, vouches, and a history that reaches ahead | A | all held |
| `pool setup`, plans, a policy that a member misses, a live key, a node that says all are paid out, a lost folder and a saved exit | A, B | all held. `verify` passes a changed `network_name`, and a changed `owner_proof` of a generated key; neither is signed |
| A rolling upgrade from `c99aaf23`, with a refresh after each step | A, C | all 231 votes. The old build then refused the folder, and changed nothing |

Beside a dead witness and with epochs of 4 s, `pool policy` once failed as too late, and said so. The later runs named an epoch.

## Verdicts

*Held* says only that these runs did not break it. A bug in brackets was not met here, and is open at D.

| Promise | Verdict | Behind it |
|---|---|---|
| P1, P39, P51 | **broken** | (S21, S26, S28, S31, S54). They held in every run, and the logs agreed |
| P10, P44 | **broken** | S26 |
| P40, P50 | **broken** | (S26, M63); M20. No old share signed beside a new one |
| P2, P27 | held at D | L59 broke them before. Also failed, slow and full disks, and simulated power cuts |
| P3, P7, P12, P13, P28 | held | both judges; lost disks under bait |
| P4, P9, P15, P16, P25 | **broken** | M14, M15, M20; (M25, M27, M39, M69, M88, M95, M105) |
| P5 | **broken** | the one late repeat, which led to [W100](../bugs/W100.md). No late partial, and no overload |
| P6, P14, P19, P20, P63, P66 | held in part | small runs, with nodes that were in step |
| P8, P38 | held in part | the vaults and files. No traffic or memory was searched |
| P11, P36 | held in part | kills. No real power cut |
| P17, P22, P26, P49 | **broken** | (M10; M4; M68; M46). They held in every run |
| P18, P29 to P33, P42, P47, P48, P54, P58, P67 | held | above |
| P21, P55 | held at C | W87 broke them before |
| P23, P24 | held in part | one scenario. No committee of 4 or 7 under Gloas, and no builder of an envelope was killed on purpose |
| P34 | held in part | one upgrade, with the pool's command first |
| P35, P37, P41, P46, P52, P59 to P61 | held in part | the drawn runs; the cheat was named. No liar aimed at the status |
| P43, P45, P53, P70 | held in part | above. No history with the import, no key that was really paid out, and no other chain spec |
| P56 | held at D | the refused list broke it before |
| P57 | **broken** at A | W91 |
| P62 | held | the audit failed five doctored records. The second judge passed two of those |
| P64 | held in part | members behind NAT, while relays were slow, moved or were cut off. None lied |
| P65, P68, P69 | not checked | [the seventh check](seventh-check.md) has them |

Not checked either: any run at full size, resumed snapshots, a shortage of open files, and the faults behind S21, S28, S31 and S54.
