# A twelfth check of the promises

**2027-01-08 · commit efd3a75b · holds with an exception**

**Result:** No run gave two conflicting signatures, or two uses of a leaf. The check found [M320](../bugs/M320.md), which is mended, and two limits that the pages misstated or lacked.
Where all members' machines restarted at an epoch's edge, as few as 81% of a run's possible duties landed.

A model that wrote none of the code but M320's fix held real processes on loopback against [the promises](promises.md), of which it added P101 to P115.

| Old | Before | A | B | C, with M320's fix | Second round: D |
|---|---|---|---|---|---|
| `943b0e31` | `3fc78cb5` | `106975e9` | `592dd158` | `8fe8d13a` | `efd3a75b` |

All ran on four to eight cores that other work shared, so **the runs are small**. No run of `devnet` said that the machine had disturbed it. The drivers and the second judge are not in the repository.

## What it found

**M320.** Two liars' marks cost a far committee of seven 14 of 800 votes, where Before missed none. With the fix it missed 1 of 3,360.

**An upgrade with no execution node stops committees.** The first two mixed fleets had none, and landed 54 of 234 and 489 of 672 possible duties. Two more were stopped early for the same lack.
In a committee of four, it takes two upgrades in one epoch, or one beside a dead member. The changelog and migration.md ask for the node and the contracts first, but the runbook said not to wait for the pool. It now says to wait. No run lacked only the contracts.

**Under Izar, a node that ignores `prepare_beacon_proposer` loses each block that has no preferences.** On `devnet chain --izar-after`, both blocks of the fork's epoch were lost in both runs, with no fault: the node built for the zero address, and the members refused that.
`devnet run` does not show it, since its nodes default to the pool's address. izar.md now says to set that default. No test is marked for it.

## Beside the earlier release

Old's `devnet` made these pools and ran its real programs, on real packets across three continents, with lagging nodes and every kind of duty. Half of the operators came back from a kill on the new programs. No partials were recorded.
Each operator had a simulated execution node, and Old's chain was given one more endpoint, for the chain id.

| Build | Seed | Fleet | Possible duties landed |
|---|---|---|---|
| A | 121005 | four, with 1% loss; then a new member is cut off; then an old one dies | all 270 |
| B | 121006 | ten, with blocks of three blobs; then an old member lies | all 672 |
| D | 121041 | as at A | all 270 |

## Beside three steps

These ran in virtual time, on seeds 121101 to 121103. far.yaml had 480 validators, and mainnet.yaml 160 on 20 operators.

| Landed; right heads | Possible | Before | A | C |
|---|---|---|---|---|
| late-halves.yaml | 2,016 | all; 1,326 | all; 1,326 | all; 1,326 |
| mainnet.yaml | 7,872 | 7,859; 7,396 | 7,859; 7,396 | 7,859; 7,396 |
| far.yaml | 3,072 | all; 1,784 | **3,070**; 1,819 | all; 1,818 |
| far.yaml, four more seeds | 4,096 | all; 2,496 | all; 2,587 | |

## Drawn and directed scenarios

A drawn one has 7 to 9 operators on three continents, 32 to 200 validators, and a liar throughout. Its other faults are kills, power cuts, old, empty and corrupt disks under bait, pauses, cuts, full disks and stepped clocks. A kill may hit all members.

| Build | Seed | Has | Possible duties landed |
|---|---|---|---|
| A | 121011 | Izar | 320 of 345 |
| A | 121012 | `only: worker`; no finality | 354 of 369 |
| A | 121013 | Izar; `only: worker` | 354 of 377 |
| A | 121014 | | 578 of 593 |
| A | 121015 | TPMs; `only: worker`; no finality. Once that is back, all machines restart at an edge ([M14](../bugs/M14.md)) | 599 of 739 |
| B | 121016 | Izar; TPMs; `only: worker`; no finality | 245 of 259 |
| B | 121017 | late blocks; loss | 530 of 589 |
| B | 121018 | Izar; loss | 296 of 305 |
| B | 121019 | late blocks; `only: worker` | 721 of 728 |
| C | 121033 | TPMs; no finality | 628 of 664 |
| C | 121034 | Izar; late blocks | 260 of 263 |
| C | 121035 | Izar; no finality | 363 of 367 |
| D | 121042 | Izar | 435 of 439 |
| D | 121043 | TPMs; `only: worker`; no finality | 444 of 449 |
| D | 121044 | loss | 710 of 732 |
| D | 121045 | Izar; `only: worker` | 374 of 380 |
| A | 121021 | directed: 0.3% loss on four continents, beside dead members and lagging nodes | all 1,224 |
| A | 121022 | the same at 5% | all 1,224 |
| B | 121023 | the same at 0.5%, on Ethereum's times | all 520 |
| C | 121031 | directed: all honest workers are killed across two edges, with no finality | all 884 |
| C | 121032 | the same with power cuts, and a TPM at each | all 1,666 |

Every eligible duty landed in each. In the three directed runs with loss, the longest wait was 2.4 s, of which a node's lag may be 1.5 s.

The second judge shares no code with the audit, and gave the same counts and verdict on every finished `devnet` record above, and on the first three virtual seeds of Before and A. In each that held, it found at least as many right heads as plain clients would have had.
For this check it was taught Izar's excuse for blocks, and that no honest member uses a leaf twice. It verifies no leanXMSS signature, and takes the chain's word for those.

## Pool commands

These ran `splitkey` and `splitkey pool`, and recorded each command, each fault and all that the chain received. A script judged them, with no partials.
A *change* is a create, refresh, move, resize or policy. Most were killed or interrupted, and run again. Meanwhile one operator was killed, paused, restarted, backed up, or had its disk filled or its store emptied.

| Run | Builds | Result |
|---|---|---|
| A pool of Old upgrades one by one, with a member cut off after each. It migrates under kills, and two folders of Old are restored. Then 18 changes | A, C | none missed of 6,408 votes and 534 blocks. Each store exported the same keys under both releases |
| Three of four upgrade beside a dead member | A, twice | misses only while two were away |
| 16 changes, with a torn `cluster.json.index` now and then | B | no miss, and `verify` passed after each |
| `splitkey restart` with bad settings, and into Old; a killed keeper | B | both refused, with the same worker; no worker was left |
| `splitkey restart` of all seven at once, three times | B | one or two slots of 2 s lost each time |
| Three ceremonies, with the command interrupted and a member killed; registration; the fork; a move under kills; then the newcomer is needed | B, C | no vote missed. Blocks were lost in the fork's epoch, and after the move and the restarts |
| The upgrade, migration and restores again; and 7 changes in a new pool | D | none missed of 2,520 votes and 210 blocks |

Two errors were the driver's. Its first ceremonies were rightly refused, on disks of 32 MB. And at B it took `exited_unslashed` for a slashing, while the chain counted none. Nobody else has read those two corrections.

`make migration` passed at C, with no attestation missed, and M180 as an expected failure.

## Verdicts

*Held* says only that these runs did not break it. The README's known issues stand besides.

| Promise | Verdict |
|---|---|
| P4, P9 | **broken**: M14, and Izar's blocks after a start or a move |
| P84, P94 | **broken** by [M180](../bugs/M180.md). Otherwise held, given an execution node |
| P101 | **broken** at A by M320. Held at C, but for 1 vote of 3,360 in its worst case |
| P106 | held for votes. **Broken** for blocks with no preferences, on a node that ignores fee recipients |
| P1 to P3, P5, P7, P10, P12, P13, P19, P20, P27, P28, P62, P99, P102, P104, P107 | held |
| P11, P15, P23, P29, P34, P35, P40, P42, P53, P61, P63, P89, P95, P98 | held in part: small runs, no reorg, and one command at a time |
| P103 | held on an emulated TPM |
| P105 | held under kills and full disks. No power was cut during a save, and no backup was restored |
| P108 to P110 | held in part: keys of 256 leaves, no liar in a ceremony, and no repair |
| P111 | held for `cluster.json`. The size was not checked |
| P112 | no duty was lost. Single repairs were not timed |
| all others, among them P113 to P115 | not checked |

Nothing ran at full size or beside a real node. No change after D was checked.
