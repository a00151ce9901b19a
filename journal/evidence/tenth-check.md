# A tenth check of the promises

**2027-01-08 · commit 02b674c7 · holds with an exception**

**Result:** No run gave two conflicting signatures. [M14](../bugs/M14.md), [M15](../bugs/M15.md) and [M20](../bugs/M20.md) still cost up to 71% of a run's possible duties.
The check found a new case of M20: one restore beside a dead witness stops a pool of four until its guardian acts, where `943b0e31` signed on.

A checker who wrote none of the code held real processes against [the promises](promises.md), of which it added P71 to P86. The builds:

| Old | A | B |
|---|---|---|
| `943b0e31` | `a7445f22` | `02b674c7` |

All ran on six cores of a busy machine, so **the runs are small**. No run of `devnet` said that the machine had disturbed it.
But the checker overloaded those cores for the first eight minutes, with some 25 runs at once. Each run that failed then is listed beside its one repeat, with the same seed. They count for safety.

The audit and a second judge, which shares no code with it, read 156 records of A and B. They had the same exit code on each but those of `rolling-upgrade`, whose aggregates the second does not count.
A third script compared payload votes with the nodes' imports, and read the gas targets. It checks no signature. The drivers and those two judges are not in the repository.

## What it found

**One lost log beside a dead witness.** In a pool of four, one operator was dead, and another came back with its vault and no log. All 8 validators stopped, at A and B. With Old, none did.
That is the price of P71. `pool gone` with the dead one's name cured it within 9 s. At A the operator's status said to run `pool resume`, which did nothing, and the next wording named the wrong witness.
B's advice is right, and the stop is marked under M20. Two lost logs stop the committee too. One log that was deleted while its notes were kept, or one whole folder that was old, cost nothing, also beside a dead witness.

**Scenarios that exit 0 with Old and a dealer's keys, and 1 now.**

| Scenario | Old | A | Why |
|---|---|---|---|
| `witnesses-away`, seed 101020 | all 1,067 possible duties | **308**, in the overload | M20, which a DKG's keys met before too. It was not repeated |
| `churn.yaml` with its 60 operators and 640 validators, seed 101022 | all 2,293 eligible | **1,714 of 2,273** in the overload; **2,235 of 2,293** in the repeat | The repeat lost slots 40 and 41, after all had restarted at once |

A dealer's start now calls the witnesses, which is the likely cause of the second. A run of 8 slots with one such restart took 129 units of CPU a duty at A, 61 with Old, and 118 with Old and a DKG's keys.
It passed on all three. So figures of a dealer's keys with restarts cannot be compared with Old's. At full size on 32 idle cores, `churn.yaml` with a dealer exits 0 at `605e4e57` (seed 2027010811, one run, no partials recorded): all 13,693 eligible duties landed, and 98.26% of the possible ones.

**`rolling-upgrade` needs calm cores.** It failed 3 of 5 runs at A and 3 of 4 with Old, each time only on aggregates and contributions, which have 700 ms. Two runs side by side failed in the same slots.

## Duties

The figures are possible duties landed. Each run that is not bold exited 0. The seeds are 101001 to 101050 at A, and 102001 to 102012 at B. *Mixed* means that the operators of even ids ran Old.

| Scenario | Keys | A, in the overload | A | B |
|---|---|---|---|---|
| `storm-small` | DKG | 1,732 of 1,737 | | all 1,803 |
| | dealer | | 1,811 of 1,840 | |
| `churn-small` | dealer | **2,147 of 2,347** | 2,330 | 2,366 of 2,380 |
| | DKG | | 2,320 of 2,354 | |
| `lost-disks` | dealer | **2,580 of 2,863** | 2,666 | 2,611 of 2,815 |
| | DKG | **2,571 of 2,835** | 2,619 | 2,607 of 2,825 |
| | DKG, mixed | **2,557 of 2,878** | 2,679 | 2,586 of 2,796 |
| `heze` | DKG | all 84 | | all 84 |
| `heze-large` | dealer | **1,934 of 2,006** | 1,980 | 1,969 of 2,013 |
| `gloas-small` | DKG, mixed | **173 of 182** | 181 | 179 of 180 |
| `gloas` with 64 validators, on Teku, Nimbus and Grandine | DKG, mixed | | all 207 | |

In the last two columns every eligible attestation and proposal landed.

At A, 107 files of `scenarios/` ran with a dealer's keys and their own seeds, and 103 exited 0. **`far-and-late`, `isolate` and `late-block`** failed in the overload, and landed every possible duty in the repeat. The fourth is `rolling-upgrade`.
Left out were the floods, `pin`, and the long files.

The customer's scenarios ran at A with a dealer's keys, scaled down to at most 2,000 validators:

| Scenario | Possible duties landed |
|---|---|
| `blobs`, `clusters`, `far`, `home`, `late-halves`, `tenfold`, `whale` | all 3,191 |
| `mainnet`; `tiny` | 989 of 992; 289 of 292 |
| `lossy` | 406 of 440, and the same with Old |
| `edge` | **1,517 of 1,642** in the overload; 1,526 in the repeat |
| `spell` | **1,488 of 2,249** in the overload; 1,514 in the repeat |

**Late partials.** In the overload, `churn-small` and `spell` each had a finding of an unsafe release: a partial arrived 1.2 or 1.4 s after its deadline. Those records do not say when it was sent.
So 12 operators with 5,000 validators ran at B on one core, on real packets, and all restarted three times. Of 30,806 partials, 1,334 arrived late, by up to 3.1 s, and none was handed to its link late.
The chain stamped 7 of 5,394 submissions up to 56 ms late. That run landed 80% and exited 1. A lighter one at A was not overloaded, and landed all 420.

**Payload votes.** None of some 3,400 in upgraded fleets was false. In the overload, two reached the chain after their slot. In the mixed `gloas`, 8 of 96 called the blobs absent that came in time, as [gloas.md](../../docs/architecture.md) allows beside f + 1 earlier members.

## The real programs

These ran `splitkey` and `splitkey pool`, and recorded each command, each fault and all that the chain received. They recorded no partials.

| Run | Builds | Result |
|---|---|---|
| Drawn commands and faults | A; A mixed; B | no breach in 12,218 votes and 810 blocks. In the overload the page twice said `no_beacon_node` of a sound operator, for one sample |
| Three members restored after a stop, beside two witnesses with old logs and one that missed it | A, B | no vote. **Old voted 10 times in 40 s** |
| Four imports of a key whose client had just stopped and of a live one, with a member killed | A, B | each first key attested, and no second |
| A rolling upgrade from Old with an imported key, and a refresh and a dead member after each step | A, B | all attested, and the stop went through |
| A fee recipient and then graffiti for one validator; six bad flags; settings with a byte order mark and a query | A | all 68 blocks paid its account, and the rest held. The driver's first run compared the printed epoch too, and recorded no blocks |
| A node with no list of proposers beside a dead member; a proxy that takes 1 MiB; an empty operator; two broadcasts | A | all held. The empty operator got 5 of 6 committees |

## Verdicts

*Held* says only that these runs did not break it. A bug in brackets was not met here, and is a known issue at B.

| Promise | Verdict | Behind it |
|---|---|---|
| P1, P10, P39, P40, P44, P51 | **broken** | (S21, S26, S28, S31, S54, S128, M63). No run of A or B broke them, and no logs were compared |
| P4, P9, P15, P16, P25, P50 | **broken** | M14, M15, M20 |
| P30 | **broken** | M20: beside a dead witness, the backup alone does not restore an operator's signing |
| P17, P22, P26, P49 | **broken** | (M10; M4; M68, M111; M46). No spare and no standing rule ran |
| P2, P3, P7, P12, P13, P27, P28 | held | both judges; lost, slow and full disks under bait |
| P5 | held in part | no partial was seen to be sent late. The two late arrivals are not traced |
| P6, P14, P19, P20, P21, P63, P64 | held in part | small runs |
| P23, P24, P77, P78 | held | on the simulated chain. No builder of an envelope was killed on purpose |
| P29, P31, P35, P36, P41, P42, P46, P48, P59, P61 | held in part | the drawn runs. No vault was read, and no real power was cut |
| P11, P18, P66 | held in part | kills, ordinary stops, garbage and spam of rounds. No flood |
| P34, P84 | held | mixed fleets before Heze, and one order of upgrading |
| P43, P72 | held | with no history |
| P55, P71 | held at B | the advice was wrong at A |
| P62 | held in part | a second judge, and no doctored record |
| P73, P75, P80, P85, P86 | held | above |
| P79 | held | in upgraded fleets |
| P74, P76, P82, P83 | held in part | no rule, no client's folder, no status before an unknown fork, and no spare |
| P81 | not checked | but for the audit's rule on lost fees. Every node had builders |
| P8, P32, P33, P37, P38, P45, P47, P52 to P54, P56 to P58, P60, P65, P67 to P70 | not checked | [the ninth check](ninth-check.md) has them |

Nothing ran at full size, and nothing beside a real beacon node.
