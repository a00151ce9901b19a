# A sixth check of the promises

**2027-01-05 · commit 42953724 · holds with an exception**

**Result:** No run gave anything slashable, though the README lists open bugs that can, whose faults these runs did not make. The check found five bugs, of which two are fixed.
The clearing still costs 62% of the possible duties while over f witnesses are dead ([M20](../bugs/M20.md)), and three scenarios with restarts stayed under 99% ([M14](../bugs/M14.md)).

A checker who wrote none of the code held real processes against [the promises](promises.md), while fixes were still landing. This page has every run that was made. The builds, in order:

| A | B | C | D | E | F | G | H |
|---|---|---|---|---|---|---|---|
| `e676778f` | `db306964` | `29acfd51` | `fd7cb048` | `c30c793f` | `d1e2bf9e` | `ab5e620e` | `42953724` |

B to E had a fix of M20 that was [taken out again](../bugs/S48.md). No later commit than H was checked.
All of it ran on six cores of a busy machine, up to eight runs at a time, so **the runs are small**. No run of `devnet` said that the machine had disturbed it. The drivers and the second judge are not in the repository.

## What it found

| Bug | | Since | Status |
|---|---|---|---|
| [M47](../bugs/M47.md) | after a takeover, a move of several keys could crash in the gate | `26e918c0` | fixed; not seen at G |
| [W50](../bugs/W50.md) | `pool replace` said that an operator had no seat left, while it signed by dropped entries | not traced | fixed; G warns |
| [M45](../bugs/M45.md) | while a resharing is left open, restarts stop the committee | S1's fix | open |
| [M46](../bugs/M46.md) | a standing rule cannot replace a dead witness once another has restarted | S7's fix | open |
| [M48](../bugs/M48.md) | the log stands still in the middle of an upgrade from v0.1.0; after a takeover, that stops validators | S7's and S25's fixes | open |

The last three were on record as costs of those fixes, and had no entry or marked test. At A the log also stood still in an upgrade from `f14934ad`, which `03c78eee` mended.

## Duties

Every operator was its own process, and the keys came from a pool's DKG. The scenarios are in `scenarios/bench/`, with their seeds.
A second judge, which shares no code with the project, had the audit's exit code on each record, but for those of `liars-and-commands`.
It knows no resharing, so there it missed the new shares' partials, and found nothing else.

| Scenario | Operators, validators | Build | Possible duties landed |
|---|---|---|---|
| `witnesses-away`: 5 of 13 operators dead, and restarts | 13, 320 | A | **396 of 1,044 (37.93%); exit 1** |
| | | H | **the same** |
| `lost-disks`: a liar, all disks lost under bait, all clocks wrong, cuts | 12, 320 | A | **2,652 of 2,844 (93.24%)** |
| | | F | **2,650 (93.17%)** |
| `churn-small` | 20, 640 | E | **2,318 of 2,343 (98.93%)**, as in [the fifth check](fifth-check.md) |
| `first-slots-small`: late first blocks, lagging nodes, a liar, restarts without finality | 8, 96 | A | **1,110 of 1,130 (98.23%)** |
| | | G | **1,109 (98.14%)** |
| `packets-small`: real packets, NAT, a relay that lies, and relays that move, freeze and are cut off | 10, 96 | A, F | all 482 |
| `gloas-small`: every duty into Gloas, `take_fees`, restarts, syncing and optimistic nodes | 8, 32 | A, F | 179 of 180 (99.44%) |
| `large-blocks-small`: blocks of 968 KiB; a member dies, freezes, then lies | 7, 16 | A, D, F, H | all 120 |
| `liars-and-commands`: a liar, old disks and bait, while a pool's commands run | 10, 32 | A | 868 of 871 (99.65%); one miss was M45 |
| | | D | all 872 |
| | | G | all 874 |

But for `witnesses-away` and that one miss, the audit excused every miss as not eligible. No block paid another than the pool.
In `first-slots-small`, 1,030 and 1,043 of 1,099 votes had the right head, and plain clients would have had 962.

The commands beside the liar were: create, a refresh that is killed, resume, replace the liar, take over, and refresh. They named the liar as a cheat, and no other operator.

## A pool's commands

These ran the real `splitkey` and `splitkey pool`, with 4 to 13 operators, and recorded each command, each fault and all that the chain received. They recorded no partials, so a script of their own judged them.

**Drawn**, as in the fifth check: commands under kills, pauses, cuts, full disks, and old, lost or torn files. The driver follows the status's advice, and never gives `--risk-slashing`.

| Build | Length | Commands, but for the status | Besides | Votes, blocks | Result |
|---|---|---|---|---|---|
| A | 10 min | 34 | many old disks at once | 1,538, 219 | no breach |
| C | 10 min | 77 | PostgreSQL, which crashed five times, and the mender | 2,034, 276 | no breach |
| E, with Go's race detector | 7 min | 25 | many old disks, and the mender | 522, 115 | no breach, and no race |
| G | 10 min | 40 | many old disks at once | 945, 211 | no breach |

Twice the page called an operator absent, for one or two samples, when it had had no fault for 20 s. That was not traced.

**Directed.**

| Run | Builds | Result |
|---|---|---|
| S18's old disks, takeover and refresh | A | the refresh was refused |
| The same world. Then a refresh, a move, an import, a stop and a rule: after the takeover, after the former witnesses' retirement and a new hot key, and after a second takeover | D; E with the race detector; G, H | none of the 15 was carried out, and the pool's vouch freed nobody. D showed M47 and W50. The detector did not see M47 |
| Seven kinds of restore after moves, a stop and a second import | A, F, H | nothing slashable, nothing over the stop, and nothing under the history. After the takeover, a key waited for `pool refresh` (M20) |
| Second imports, dropped entries, flipped bits, and commands that reach nobody | C, H | all held |
| A move whose command is killed at the handovers, eight times, beside deaths, pauses, restarts and old disks | B | **each time all 3 validators stopped** until `pool resume` ([M1](../bugs/M1.md)) |
| Witnesses that are dead, paused, cut off, restarted and restored; then members that restart | B, G | changes went on beside one dead witness, and were refused from an old folder beside two restored ones. **They waited** beside one dead or paused and one restarted (M46). **Two restarts stopped a committee** while two witnesses were dead, and at G also after a takeover (M20) |
| A standing rule, a dead witness, and a restart of another | D; `c99aaf23` | **nobody was replaced** in 100 s, until `pool gone` (M46). `c99aaf23` replaced it |
| `pool setup` and `join`, the status port, reloads, a first node that hangs, `doctor`, `password`, bars, capacity and a standing rule | A, C | all held at C. At A it exited 1 by the driver's mistake: a flag overruled the nodes that it had written to `config.yaml` |
| `status --can-stop` beside a dead member, and a vouch after a lost store | H | both were refused. The run above had tried that vouch too, but had not confirmed it |

The vaults that three runs left were opened, 24 in all. None had a whole key, no share was at two operators, and no file of those runs had a share in the clear.

## Upgrades

Five operators, of which four were the witnesses, went from one build to the other in turn, with nine validators. Commands ran between the steps. Then all restarted at once, and a refresh and a stop followed.

| From | To | Votes missed before the restart of all | Changes with 1, 2 and 3 witnesses upgraded |
|---|---|---|---|
| `f14934ad` | A | none | made, **refused**, made |
| `f14934ad` | E | none | all made |
| `c99aaf23`, with three lines that print times | A | none | made, **refused, refused** (M48) |
| `c99aaf23` | F | none | the same |
| `c99aaf23`, after a takeover | F | **all, from the third upgrade until a refresh** | the same |

That last run did not do as the runbook says after a takeover. Two more did, to G, with four operators and two validators, and ran `pool refresh` after each step.
In the first, the refresh was refused twice, the driver failed to confirm its vouch, and both validators stopped for 12 epochs. In the second, two members vouched, and no vote was missed.

## Verdicts

They are for H, from runs of all the builds. *Held* says only that these runs did not break it. A bug in brackets was not met here, but has a marked test.
[S50](../bugs/S50.md), [M35](../bugs/M35.md) and [C23](../bugs/C23.md) were found after H, and [M10](../bugs/M10.md), which breaks P17, was opened again. The table does not count them.

| Promise | Verdict | Behind it |
|---|---|---|
| P1, P10, P39, P40, P51 | **broken** | (S21, S26, S28, S31, S46). They held in every run. The logs were not compared |
| P2, P3, P11 | held | the stores after simulated kills and power cuts; every deposited key attested. No real cut |
| P4 | **broken** | M1, M14, M20, M45, M48; (M4, M15, M27, M39, M42, M53, M55) |
| P5 | held in part | the format's rule found no late partial. No run aimed at overload |
| P6 | held in part | one liar in about half of the duties of up to 320 validators. None was slow |
| P7, P12, P13, P14 | held | the second judge; `lost-disks`. P14 for bait and syncing nodes |
| P8, P38 | held in part | the vaults and the files. No traffic or memory was searched |
| P9 | **broken** | M1, M14, M20, M45, M46, M48 |
| P15, P16, P50 | **broken** | M20, M45; for P50 also M1 |
| P17, P19, P20 | held | `churn-small` and `first-slots-small` |
| P18 | held in part | no ordinary stop of the drawn runs was late, and those of the upgrades cost no vote. Not each phase, and no whole committee |
| P21, P23, P24 | held in part | `gloas-small`, in committees of 4 and 7. No unknown fork |
| P22 | **broken** | (M4). It held in `large-blocks-small`, whose uplinks have no limit |
| P25 | **broken** | M14 |
| P26, P33, P67 | held in part | a first node that hangs, a bad file, a node of another network, a password in a URL, and requests with no token or a foreign host. No spare lied |
| P27, P28 | held | full, old, empty and corrupt disks |
| P29, P30 | held in part | the exported histories covered the chain's record; restores from backups. No `slashing import` |
| P31, P58 | held | `password` was killed at a few moments, and run again. `doctor` changed nothing, and failed on a torn vault |
| P32 | held in part | refused after a lost store; two true vouches freed their members |
| P34 | **broken** | M48. Old files were converted, and an old cluster file verified. No old build was given new files |
| P35, P36, P41, P44, P46, P48, P61 | held | the drawn and directed runs. W50 broke P61 before G. No thief |
| P37, P56, P60 | held in part | the cheat and the dead were named, and no honest member was called a liar. The outcomes were not held against the record |
| P42 | held | three refreshes beside a cheat asked for `--without`; interrupted ones were finished |
| P43, P45, P52, P53 | held in part | the history of a second import; no active key was freed; five crashes of the server; a doctored deposit, and `--read-only` |
| P47, P70 | held in part | a bar, the capacity, an operator that serves no pool, and a node of another network. No labels |
| P49 | **broken** | M46. With no restart, the rule replaced a dead witness |
| P54 | held | with a `join` that was killed, and a stranger that had a link |
| P55, P59 | held in part | the page never said for three epochs that a silent validator could sign, and the status failed while validators stood still. The views were not compared |
| P62 | held | both judges. No record was doctored |
| P63, P64 | held in part | `packets-small`. No uplink was full |
| P66 | **broken** | (C15, C27) |
| P57 | held in part | it refused beside a dead member. No stop followed an exit 0 |
| P65, P68, P69 | not checked | |

## Not checked

- Any run at full size, real power cuts, floods, thieves, resumed snapshots, and committees of 10 or 13.
- The faults behind S21, S26, S28, S31 and S46.
- Liars that also hold the pool's keys, or that lie while the witnesses are restored.
