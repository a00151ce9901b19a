# A fifth check of the promises

**2027-01-05 · commit a564c458 · holds with an exception**

**Result:** One directed run got two validators slashed: old disks, a takeover and a refresh ([S18](../bugs/S18.md)); a later build refused that refresh. No other run of the new code did, though the same old disks slash at `c99aaf23`.
The clearing cost no possible duty in a small churn, which landed 98.93% before and after. With over f witnesses dead it cost 62% of them ([M20](../bugs/M20.md)).

A checker who wrote none of the code held real processes against [the promises](promises.md), while fixes were still landing. So the runs are of four builds, and of `c99aaf23` as a control:
`318be9d8`, `3e886025`, `a564c458` and `7eb34dd1`. Of later commits, only `0214fd06` was checked, and only for S18. This page has every run that was made.

All of it ran on four cores of a busy machine, several runs at a time, so **the runs are small**. No run of `devnet` said that the machine had disturbed it.
The pool's runs shared two cores, and at times overloaded them. Their drivers and the second judge are not in the repository.

## Duties

Every operator was its own process, and the keys came from a pool's DKG. The scenarios are in `scenarios/bench/`, with their seeds.
A second judge, which shares no code with the project, verified each record. In all nine it had the audit's exit code, and its counts of possible and eligible duties. Nothing was slashable.

| Scenario | Operators, validators | Build | Possible duties landed | Eligible |
|---|---|---|---|---|
| `churn-small`: churn.yaml at a third of its operators | 20, 640 | `c99aaf23` | 2,318 of 2,343 (98.93%) | all 2,227 |
| | | `318be9d8` | the same | all |
| | | `a564c458` | the same | all |
| `lost-disks`: a liar, all disks lost under bait, all clocks wrong, cuts | 12, 320 | `c99aaf23` | 2,646 of 2,844 (93.04%) | all 2,602 |
| | | `318be9d8` | 2,647 (93.07%) | all |
| | | `a564c458` | 2,653 (93.28%) | all |
| `witnesses-away`: 5 of 13 operators dead, a restart in every other slot | 13, 320 | `c99aaf23` | all 1,044 | all 930 |
| | | `3e886025` | **396 (37.93%)** | **379 (40.75%); exit 1** |
| `storm-small`: storm.yaml's faults | 30, 2,000 | `a564c458` | all 1,814 | all 1,538 |

The keys decide who is a witness, so one seed does not give two runs the same witnesses. In churn's restart of a whole region, which takes 7 of 20 operators, that may matter.

`TestAnOperatorStaysSmallAndSignsThroughAFloodOfLines` aimed two minutes of C2's and C11's calls at a real operator of `a564c458`, whose committee had no member to spare.
After 93,495 calls it had had 241 MiB and 1,136 open files at most. All 62 attestations and 123 blocks landed. That test is the fix's own, and the checker only read and ran it.

## A pool's commands

These ran the real `splitkey` and `splitkey pool`, with 8 to 13 operators, and recorded each command, each fault and all that the chain received. They recorded no partials, so a script of their own judged them.

**Drawn.** Commands are drawn, a third of the time two at once. Operators and commands are killed, paused and cut off; disks fill, and files are old, lost or torn. The driver then follows the status's advice.

| Build | Length | Commands | Besides | Votes, blocks | Result |
|---|---|---|---|---|---|
| `318be9d8` | 17 min | 75 | | 6,082, 426 | no breach |
| `318be9d8` | 13 min | 42 | five times, three to five old disks at once | 1,527, 251 | no breach |
| `3e886025` | 8 min | 24 | PostgreSQL, which crashed twice, and the mender | 1,120, 179 | no breach |
| `a564c458` | 8 min | 46 | twice, such old disks | 746, 182 | **exit 1, by the driver's mistake** |

In the last, a takeover dropped a mandate. The status went on listing it, as pool.md says, and the driver waited for that list to empty. All 8 validators signed. The run was not repeated.
Seven times the page called an operator absent or without a node, for up to five samples, when it had no fault. Overload is the likely cause, and that was not traced.

**Old disks.** Keys are moved, moved and refreshed, stopped, or imported twice. Three or four former members then start from disks of before, in seven ways: with the fourth off, cut off from the witnesses,
with no log and no store, beside a paused witness, after `serve --stop`, cut off and paused, and after a takeover.

| Build | Result |
|---|---|
| `c99aaf23` | **2 validators slashed, and 83 signatures over a stop's history**, so the run can see the bug |
| `318be9d8` | neither. In this run and the control, the driver's second import came too late, and was rightly refused |
| `a564c458` | neither, and no vote under the second import's history |
| `7eb34dd1` | the same, and the status named the right cure |

After the takeover, a key that had never moved stayed stopped until `pool refresh` ([M20](../bugs/M20.md)). The pool's status named another cure ([W25](../bugs/W25.md)).

**S18.** At `a564c458`, two keys moved to the witnesses. The pool and the former members went back to old folders, cut off from those. Nothing was signed twice until the guardian took over and refreshed. **Both were then slashed.**
At `0214fd06`, which has a fix, the same script's refresh was refused, and nothing was slashed. [S18](../bugs/S18.md) says what remains open.

**Imports, dropped entries and stores.** A second import is killed and finished, and three members are restored from backups of before it. A takeover drops an import and a move, and four key commands must refuse until `pool apply --dropped`.
Ten single bits of `pool.db` are flipped, 14 commands reach nobody and must fail, and a validator exits. All of that held at `3e886025` and `a564c458`. It has no control.
A first try at `318be9d8` had two mistakes of the driver's: the late import, and a crash before the 14 commands. The rest of it held.

**The known bugs' 19 scripts**, unchanged, at `3e886025`: 17 passed. Those of W8 and M1, then both open, failed. That of W8 passed at `7eb34dd1`.

## Verdicts

They are for `a564c458`. *Held* says only that these runs did not break it. A bug in brackets was not met here, but had a marked test at the time. W7, W8, W9, W11 and W25 were fixed afterwards, in `7eb34dd1`.

| Promise | Verdict | Behind it |
|---|---|---|
| P1, P10, P40 | **broken** | S18. They held in every other run |
| P2, P3, P11 | held | the stores after simulated kills and power cuts; every deposited key attested. No real cut |
| P4 | **broken** | churn and lost disks, by recoveries (M14); M20; (M1 to M5, M7 to M13, M15) |
| P5 | **broken** | (W16). The format's rule found no late partial in these records, which had no overload |
| P6 | held in part | storm's busiest operator lied. It was never slow |
| P7, P12, P13, P14 | held | the second judge; `lost-disks`. P14 for bait alone |
| P9 | **broken** | M20, M14, S18 |
| P15, P16, P50 | **broken** | M20; for P50 also M1. They held while the witnesses were up, and duties went on without the pool |
| P17, P18 | **broken** | (M10), (M9) |
| P19, P20 | held | as many right heads as a plain client's. No split heads, and no Gloas |
| P22, P23, P25, P42, P64 | **broken** | (M4), (M13), (M8, M14, M16), (M7), (M2, M3) |
| P27, P28 | held | full, old, empty and corrupt disks |
| P29, P30 | held in part | 40 exported histories covered the chain's record; restores from backups; L1's script. No `slashing import` |
| P33, P57 | **broken** | (W11) |
| P35, P41, P44, P46, P48, P51, P61 | held | the drawn and directed runs, and the scripts. No thief, and the vaults were not read |
| P36 | **broken** | (T12). It held against flipped bits, and in the drawn runs |
| P39 | held in part | a dropped key got no second committee. The logs were not compared, and S7's fault was not made |
| P43 | held in part | the history of a second import. No key was live elsewhere |
| P45, P52, P53 | held in part | no active key was freed; two crashes of the server; `verify` of sound files |
| P55, P59 | **broken** | W8, W25, (W7) |
| P56, P60 | **broken** | (W9) |
| P62 | held | nine records, by both judges. A missed 99% is now said. None was doctored |
| P65 | held in part | the flood. No capture or replay |
| P66 | **broken** | (C15). It held in the flood and beside the lab's liars |
| P68, P69 | held in part | the scripts of T2 and T3 alone |
| P8, P21, P24, P26, P31, P32, P34, P37, P38, P47, P49, P54, P58, P63, P67, P70 | not checked | |

## Not checked

- storm.yaml and churn.yaml at full size, real packets, real power cuts, Gloas, and a rolling upgrade from `c99aaf23`.
- Byzantine members or thieves during a pool's commands.
- What a witness's catching up (S7) costs. The runs from `3e886025` on had it, and none measured that.
