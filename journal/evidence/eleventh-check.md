# An eleventh check of the promises

**2027-01-08 · commit ffffe063 · holds with an exception**

**Result:** No run gave two conflicting signatures. The check found [M180](../bugs/M180.md), and that a restart of all members while a switch is due fails the audit.
Where many members lost their disks, as few as 79% of a run's possible duties landed.

A checker who wrote none of the code held real processes on loopback against [the promises](promises.md), of which it added P94 to P100.

| Old | First round: A | B | C | Second round: D |
|---|---|---|---|---|
| `943b0e31` | `2649ec22` | `c1634ed4`, with the sleeping operator and large blocks | `4037640c`, with `two_steps` | `ffffe063` |

All ran on two to five busy cores, so **the runs are small**. No run of `devnet` said that the machine had disturbed it. The drivers and the second judge are not in the repository.

## What it found

**M180.** In a pool of four with two members upgraded, one of the others was dead, and the last restarted on Old. None of the next 28 votes landed, though the dead one came back. With no member upgraded, all 28 did. Upgrading the restarted member cured it.

**A restart of all while a switch is due.** In seed 111202, finality stopped with a resize of 18 keys under way, and all members then came back from old disks. When finality returned, exactly those 18 keys lost one more epoch.
The logs call them not cleared until the new shares began. [safety.md](../../docs/safety.md) lists that cost, but neither judge excuses it, so it breaks P4. It has no marked test, and the run was not repeated.

**Ten votes in one slot.** Seed 111009 lost them at A beside a stalling liar, while the checker had filled both cores. Its one repeat, at B, landed all. The load is the likely cause, but that was not traced.

## Drawn scenarios

Each has 7 to 10 operators, 37 to 190 validators with a DKG's keys, committees of 4 and 7, and a liar throughout. Most have uneven seats.
The other faults are drawn: kills, lost disks under bait, pauses, cuts, stepped clocks, lost finality, forks, full disks and dead execution nodes.
*Mixed* is an unmigrated pool of Old whose odd operators upgrade in slot 0; their executables were read in two of the three runs. Bold runs exited 1.

| Build | Seed | Has | Possible duties landed | Eligible |
|---|---|---|---|---|
| A | 111001 | | 274 of 293 | all |
| A | 111003 | | 707 of 897 | all |
| A | 111009 | late and orphaned blocks | **756 of 766** | **722 of 732** |
| A | 111011 | the same | 726 of 827 | all |
| A | 111017 | large blocks | 241 of 250 | all |
| A | 111025 | Gloas and Heze | 386 of 387 | all |
| A | 111026 | the same | 792 of 939 | all |
| A | 111201 | moves and resizes, killed midway | all 2,967 | all |
| A | 111007 | mixed | **61 of 182** | **56 of 169**: M180 |
| B | 111009 | the repeat | all 766 | all |
| B | 111010 | late and orphaned blocks | 673 of 726 | all |
| B | 111018 | large blocks | 1,031 of 1,070 | all |
| B | 111019 | the same, at 50 Mbit/s and 1% loss | 521 of 567 | all |
| B | 111023 | large blocks; mixed, with no further restart | all 798 | all |
| B | 111027 | Gloas and Heze | all 1,402 | all |
| C | 111004 | `two_steps` | 814 of 833 | all |
| C | 111012 | the same, with late blocks | all 1,644 | all |
| D | 111005 | `two_steps` | all 764 | all |
| D | 111014 | late and orphaned blocks | 946 of 1,043 | all |
| D | 111020 | large blocks | 1,491 of 1,545 | all |
| D | 111021 | the same, at 50 Mbit/s and 1% loss | all 584 | all |
| D | 111024 | large blocks; mixed, with no further restart | 206 of 207 | all |
| D | 111028 | Gloas and Heze | 973 of 974 | all |
| D | 111202 | moves and resizes, killed midway | **1,569 of 1,679** | **1,567 of 1,585** |

The second judge shares no code with the audit, and gave the same verdict on all 24 records. It was taught generations for this check, and at first counted each as a validator, which failed seed 111201.
It excuses a dead execution node more widely, and counted up to 22 fewer duties in three runs. In each run that exited 0, it found at least as many right heads as plain clients would have had.

## The real programs

These ran `splitkey` and `splitkey pool`, and recorded each command, each fault and all that the chain received. A script judged them, with no partials. Each operator had its own simulated execution node, and reorgs and stalls touched only the execution chain.

| Run | Builds | Result |
|---|---|---|
| 126 commands under drawn faults, with 53 reorgs, and nodes that lag or lie. 15 were killed, interrupted or paused. Seeds 111101 to 111104 | A, A, B, D | no breach in 9,890 votes and 1,231 blocks |
| A move and a stop, killed under reorgs. Then all former members alone, from old disks, on nodes that are stuck, on a sparse fork or without history, or of which two lie | A, B, D | the move missed no vote, and the former members signed nothing. As a control, at B and D, they did sign on four lying nodes |
| A pool of Old, half upgraded under one fault at a time; the rest; a migration under kills and reorgs; a stop; all folders restored from Old | A, B, D | no vote missed, and the stopped key stayed stopped |
| Two pools race to import each of four keys, under kills and reorgs | A, D | one pool got each |
| No execution node; three members restart alone, also with only their vaults; a command killed at its switch; a new hot key with no operator | B, D | no vote missed |

The last run failed at A, by two errors of its driver. That counted from 4 s after a launch, where the overloaded operators took 17 s to start. And it killed the command by the clock, each time before the switch. It now waits for those two events. Nobody else has read that change.

## Verdicts

*Held* says only that these runs did not break it. The README's known issues stand besides.

| Promise | Verdict |
|---|---|
| P4, P9, P84, P94 | **broken**: the findings above, and [M14](../bugs/M14.md) |
| P1 to P3, P5, P7, P10, P12, P13, P27, P28, P87 to P90, P92, P95, P99 | held |
| P14, P19, P20, P29, P35, P36, P40, P44, P50, P59, P61, P77, P91, P93, P97, P98 | held in part: small runs, no cancellation, and no block that is too large for its links |
| all others, among them P8, P96 and P100 | not checked: no vault or handshake was read, and no switch was large |

Nothing ran at full size or beside a real node. The migration also passed at `dccd8649`, whose opening has the lineage. No other change after D was checked.
