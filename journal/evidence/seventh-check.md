# A seventh check of the promises

**2027-01-05 · commit 2baee870 · holds with an exception**

**Result:** The faults behind S46, S50 and S52, and behind the fixed parts of S26 and S31, slashed nothing. Their open parts are real: [S31](../bugs/S31.md) got a key slashed, and [S26](../bugs/S26.md) signed over a stop.
The check found [M77](../bugs/M77.md), which is fixed, and [M78](../bugs/M78.md). P65, P68 and P69 were checked for the first time, and held. [M20](../bugs/M20.md) and [M14](../bugs/M14.md) cost what they did.

A checker who wrote none of the code held real processes against [the promises](promises.md), while fixes were still landing. The builds, in order:

| A | B | C | D |
|---|---|---|---|
| `855a7b62` | `569dafc5` | `5e6a4f67` | `2baee870` |

D had only four runs, and no later commit was checked. All ran on eight cores of a very busy machine, up to ten runs at a time, so **the runs are small**. No run of `devnet` said that the machine had disturbed it.
The drivers and the second judge are not in the repository. Left out below are the runs in which a mistake kept the thief's program from starting.

## Duties

The first three scenarios are in `scenarios/bench/`. The second judge had the audit's exit code on each record, but for `liars-and-commands`: it knows no resharing, and so missed the new shares' partials.

| Scenario | Operators, validators | Build | Possible duties landed |
|---|---|---|---|
| `witnesses-away` | 13, 320 | A, C | **396 of 1,044 (37.93%); exit 1** (M20) |
| `lost-disks` | 12, 320 | A; C | **2,648; 2,646 of 2,844 (93%)**, and all eligible ones (M14) |
| `liars-and-commands`, beside create, refresh, replace and a takeover | 10, 32 | A; C | all 874; all 872 |
| Six behind NAT, a block of 968 KiB in each slot, and a relay that dies and freezes | 9, 16 | A, C, D | all 96. The slowest block took 1.4, 3.2 and 3.4 s, as the machine got busier |
| The same with 4,188 KiB | 9, 16 | A, C | all 72, within 3.5 s |
| Five behind NAT and two relays, with 8,188 KiB | 7, 14 | B; `c06a5065` | all 34 in both, within 3.5 and 3.6 s |

No uplink had a limit. Nothing was slashable.

## The faults behind the slashing bugs

These ran the real `splitkey` and `splitkey pool`, with 4 to 15 operators, and recorded each command, each fault and all that the chain received. They recorded no partials.

| Run | Builds | Result |
|---|---|---|
| S52: a second import with a history. Three or four members and the folder go back, and a third import has none | A; C, with and without proofs | no vote under the history, for three keys a run |
| S31: a takeover and an import. All who know are away, and the folder is from before | A, C, D | the second import was refused |
| The same, and the guardian's notes are lost too | A | **it was carried out, and the key was slashed** (S31) |
| S50: a second takeover, and other operators with the witnesses' ids | B, C; A with other ids | refused. The key did not sign again, and no way back was tried |
| S46: the hot key resumes a move that was ordered for a dropped sharing, and opens its dealing itself | B, C | every member refused. `pool apply --dropped` then brought the keys back. At A the driver did not reach the attack |
| S26: two of four witnesses are restored after a move or a stop, beside four bystanders | A, C | no double vote, and none over the stop |
| The stop, with no bystander | A | **eight votes over the exported history** (S26) |
| M1: a move is killed at its handovers, beside eight kinds of fault, with epochs of 4 s | B | six needed no person. Twice all former members restarted, and **the validators stopped** until `pool resume` ([M63](../bugs/M63.md)) |
| Three times such restarts, and once a cut, early in epochs of 16 s | B, D | none needed a person |
| Drawn commands and faults for 10 minutes, with many old disks | B | no breach in 32 commands, 3,074 votes and 240 blocks |

The first of those two stops was traced. All four had handed over, and were back under 0.4 s before the watermark. So their stored limits made a threshold, and nobody passed them on.

## Upgrades

Five operators, of which four were the witnesses, were upgraded in turn. An import and a refresh followed each step. Then all restarted at once, and a refresh and a stop followed.

| From | To | The pool's command | Changes |
|---|---|---|---|
| `c99aaf23` | A, C | upgraded after the second operator | all made |
| `c06a5065` | A, C, D | the same | all made. At A the last import logged no proof (M77); at C and D it did |
| `c99aaf23` | C | upgraded last | **refused with two and three witnesses upgraded** (M78) |

Once a validator had begun, it missed votes only when all restarted. An imported key sometimes began an epoch later than the command said. In the one case that was traced, its doppelganger check ended during that epoch's first slot; the driver called that a breach.
Once the log had a proof, the earlier command refused to refresh. That of `c99aaf23` said to upgrade, but its status called the operators silent.

## Strangers and thieves

| Promise | Builds | What was sent | Result |
|---|---|---|---|
| P65 | A, C | All packets of a DKG, a resharing and duties were captured. Then for 70 s: over 80,000 calls and 170,000 datagrams that were idle, replayed or bent, from many addresses. At C also 51,734 calls with keys of their own | None of some 80 keys, signatures, roots and words was in the clear. No such key got in. No vote was missed, and memory stayed under 40 MiB. A status, a refresh and a creation went through, and a restarted member linked again |
| P68 | B, C | With the hot key: twelve kinds of mandate, forged entries, a mending, exits, top-ups, handovers, certificates and dealings, also beside an open mandate. Then such steps with all keys of another pool | All 357 were refused. With the guardian's signature, the same exit was granted |
| P69 | B, C | With the guardian and a delay of 30 s: own operators, a shorter delay, and a try for a deal each second. Once at B beside restarts and an old disk | The status showed both mandates. The first deals came after 70 and 75 s at B, and none in 100 s at C, where a witness first voted for the second entry after 31 s |
| | B, C | The same, with a cancellation during a flood by the hot key and the reader key. Then restarts, and an old disk | No deal in 75 s. At B the flood did not keep out even a caller with no pass |

## Verdicts

*Held* says only that these runs did not break it. A bug in brackets was not met here, but has a marked test.

| Promise | Verdict | Behind it |
|---|---|---|
| P1, P39, P51 | **broken** | S31; (S21, S28, S54, S83). The logs were not compared |
| P10, P44 | **broken** | S26 |
| P40 | **broken** | (S26); M63. No old share signed beside a new one |
| P2, P3, P11, P27, P28 | held | `lost-disks`, and the drawn run. No real power cut |
| P4, P9 | **broken** | M14, M20, M63; (M4, M10, M15, M25, M27, M39, M46, M68, M69, M88, M95) |
| P5, P6 | held in part | no late partial; one liar. No overload, and nobody was slow |
| P7, P12, P13 | held | the second judge; `lost-disks` |
| P8, P38 | held in part | no deal reached a thief. No vault or memory was searched |
| P14, P19, P20 | held in part | under bait, and with nodes that were in step |
| P15, P16, P50 | **broken** | M20; for P50 also M63 |
| P17, P22, P25, P26, P49, P66 | **broken** | (M10; M4; M14; M68; M46; C29). P22 held behind NAT |
| P18 | held in part | the upgrades' stops cost no vote |
| P29, P43 | held in part | the histories of stops and of repeated imports. No `slashing import`, and no live key |
| P34 | **broken** | M78 |
| P35, P36, P41, P42, P46, P61 | held in part | one drawn run, and the directed ones |
| P37, P56, P59, P60 | held in part | the cheat was named, and the status failed while validators stood still |
| P62 | held in part | both judges. No record was doctored |
| P63, P64 | held in part | NAT, and a relay's death. No loss, move or thin uplink |
| P65, P68 | held | above. No standing rule was in force |
| P69 | held in part | above. The flood was too weak to need the pass, and no other address was tried |
| P21, P23, P24, P30 to P33, P45, P47, P48, P52 to P55, P57, P58, P67, P70 | not checked | [the sixth check](sixth-check.md) has them |

Not checked either: any run at full size, Gloas, resumed snapshots, committees of 10 or 13, and the faults behind S21, S28 and S54.
