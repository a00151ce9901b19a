# A thirteenth check of the promises

**2027-01-09 · commit 1d76cead · holds with an exception**

**Result:** No validator with at most f liars signed anything slashable. The full storm landed 99.85% of its possible duties.
The promise of 99% broke in small pools, down to 73.7%, where a member lost its disk or its proof beside a liar ([M14](../bugs/M14.md)).

A model that wrote none of the code held real processes on loopback against [the promises](promises.md), of which it added P116 to P137.
Build A is `86de91b1`, and F is `1d76cead`, the frozen code. The machine had 32 cores. Every seed was new, and ran once.
The drivers and the second judge, which shares no code with the audit, are not in the repository.

## Storm at full size

    devnet run storm.yaml --keys dealer --seed 131100 --out DIR

It ran on F, with 600 operators, 40,000 validators and recorded partials. The keys were a dealer's, for lack of time. Four small runs shared the machine in its first minutes.

| | |
|---|---|
| all duties landed | 39,396 of 40,032, with 31 of 32 blocks. The lost block had two faulty members of four |
| possible | 38,795 of 38,850 |
| eligible | all 38,287, and each of their attestations had the right head |
| stressed p50; p99; slowest | 306; 562; 779 ms |
| slashable with at most f liars | none, also counting 400,725 valid partials |
| **slashed on the chain** | **21, each with two liars among four members.** The scenario gave 154 validators more than f liars |

The second judge gave the same counts of duties and heads, and found no rule broken. A separate script found the 21 and their liars.
Of the 55 possible misses, 54 had f liars and a member that had come back from an old disk. The other had two such members of four.

## What it found

**M14 needs no epoch boundary.** Beside one liar, a member of four that loses its disk in mid-epoch stops its committees' attestations for the rest of that epoch.
safety.md said so, and the known issue did not. It does now. None of the scenarios that are marked for M14 loses a disk, so **this form has no expected failure**. This one shows it:

```yaml
name: lost-disk-beside-a-liar
validators: 64
operators: 4
committee_sizes: {4: 1}
slots: 24
slot_ms: 2000
slots_per_epoch: 8
deadline_ms: 1500
events:
  - {at: 0, who: {ids: [4]}, do: lie, how: withhold}
  - {at: 9.8, for: 0.2, who: {ids: [1]}, do: kill, disk: empty}
```

**Bait at every node can get a wrong target signed** in an epoch's first slot: 13 attestations in 131000, and 20 in 131108. None was slashable, and safety.md states that limit.

## Short scenarios

A drawn one has 7 to 9 operators in three regions, 96 to 240 validators from a DKG, 48 slots and a liar throughout.
Its faults are a power cut and old, empty and corrupt disks, each followed by bait; a pause, a cut, a full disk and a stepped clock. Those that kill workers have only that, and bait.

| Build | Seed | Has | Possible duties landed | Eligible |
|---|---|---|---|---|
| A | 131000 | lost disks and other faults, at one or two members | **651 of 733 (88.8%)** | 636 of 636 |
| A | 131001 | the same, with 18 slots without finality | **736 of 772 (95.3%)** | 673 of 673 |
| A | 131002 | the same faults, but all honest disks are old, and later empty | **495 of 672 (73.7%)** | 451 of 451 |
| A | 131003 | all honest workers die at three epoch boundaries, without finality | 1,099 of 1,099 | 366 of 366 |
| A | 131010 | storm, cut to 40 operators, 2,000 validators and 6 slots | 359 of 361 | 359 of 359 |
| F | 131104 | lost disks and other faults, at one or two members | **1,087 of 1,109 (98.0%)** | 1,035 of 1,035 |
| F | 131105 | the same, with 18 slots without finality | **1,040 of 1,087 (95.7%)** | 926 of 926 |
| F | 131106 | the same faults, but all honest disks are old, and later empty | **385 of 413 (93.2%)** | 352 of 352 |
| F | 131107 | all honest workers die at three epoch boundaries, without finality | 451 of 451 | 150 of 150 |
| F | 131108 | lost disks and other faults, at one or two members | **665 of 690 (96.4%)** | 592 of 592 |
| F | 131109 | the same, with 18 slots without finality | **714 of 724 (98.6%)** | 697 of 697 |
| F | 131110 | the same faults, but all honest disks are old, and later empty | **373 of 400 (93.2%)** | 357 of 357 |
| F | 131111 | all honest workers die at three epoch boundaries, without finality | 739 of 739 | 246 of 246 |
| F | 131140 | old-disk-and-surround.yaml | 51 of 51 | 51 of 51 |
| F | 131141 | izar-short.yaml | 269 of 271 | 263 of 263 |
| F | 131142 | rolling-upgrade.yaml, with one release | 1,066 of 1,066 | 1,066 of 1,066 |
| F | 131150 | the scenario above | **166 of 198 (83.8%)** | 162 of 162 |

Each run exited 0, and none said that the machine had disturbed it. Each had as many right heads as plain clients would have had.
The second judge gave the same counts and verdict on all but 131141, **which it failed**. This copy of it knows neither leanXMSS nor the fork's consolidation. It counted the 250 duties that landed before Izar, and none of the 32 after. So only the audit has judged those.

## Pool commands and the API

These ran `splitkey`, `splitkey pool` and `pool serve` on F, with four to six operators and 40 validators at first. They recorded each command, request, answer and fault, and all that the chain received. A script judged them, with no partials.
Faults were drawn one at a time: a kill, a pause, an emptied store, a full disk, or a cut between the pool and an operator or its node. Operators' disks were in memory, so no fsync was tested.

| Seeds | Run | Result |
|---|---|---|
| 131120, 131130 | Six clients race on three idempotency keys, and one orders exits, while the service is killed too. Then orders beyond the delegation, an old copy of the folder, and a revocation | each key gave one job and one set of deposits. No accepted job was lost. Only the named validators exited. The other orders failed |
| 131121, 131131 | `plan` and `create --batch`, and `refresh --up-to-record`, are interrupted and repeated. An operator is restored from its backup, and another is killed | one batch, no deposit twice, one new generation. Every validator attested |
| those four | `pool report` afterwards, and again with three torn epochs | each validator's attestations and blocks equalled the chain's. The groupings and the payouts had the same sums. An unfinished span failed with `gaps` |
| 131122, 131132 | Four operators of `943b0e31` upgrade one by one, with a pause or a kill of an upgraded member between. `pool migrate` is repeated after a signal, and a backup of that release is restored | none missed of 2,080 attestations during the upgrades and migrations. After the restore, every validator attested with another member dead |

A rehearsal of these three on A was cut short after half a minute, and gave no verdict. In it the driver took a line of progress for JSON. It now parses all of standard output, and nothing else. Nobody else has read that correction.

## Verdicts

*Held* says only that these runs did not break it. The [known issues](../../docs/limits.md#known-issues) stand besides.

| Promise | Verdict | Runs |
|---|---|---|
| P4 | **broken** by M14. Held in the storm, and for every eligible duty | the bold rows |
| P25 | its "or stop it" is **broken** by M14, and SECURITY.md no longer says that. Held for slashing | the same |
| P136 | held for slashing by M14. **Broken** in part: M14's lost disk has no marked test | 131150 |
| P116 | held at 99%, with at most f liars. **Not for every duty**: see the storm's misses | storm |
| P1, P3, P5, P7, P19, P20, P73 | held | storm and short scenarios |
| P6 | held with the busiest operator lying | storm |
| P2, P10, P12, P27, P28 | held. Power cuts were the lab's emulation | drawn ones; 131140 |
| P9, P16 | held: no wrong signature, and duties came back with no person. M14's lasting lock-out was not staged | drawn ones; 131150 |
| P17, P102 | held for killed workers | 131003, 131107, 131111 |
| P13 | held in part: one or two wrong clocks at a time | drawn ones |
| P15, P18, P23 | held in part: one restart at a time, in one committee of four | 131142 |
| P62, P63, P99 | held in part: exit 0 only; cuts only; no late block | short scenarios |
| P106, P107 | held by the audit alone, for eligible duties. Two blocks were lost after a restart beside a liar, as post-quantum.md says | 131141 |
| P84, P94 | held with 40 validators. Still **broken** by [M180](../bugs/M180.md) and the other known issues of the migration, which were not staged | 131122, 131132 |
| P30, P127, P128, P130 | held | pool runs |
| P11, P34, P35, P36, P40, P53, P61, P121, P122 | held in part: only create, refresh, migrate and revoke, with no reorg or doctored file | pool runs |
| P117 to P120 | held in part: counts and sums. No amount was held against the chain, no node pruned, and no validator changed its members or customer | pool runs |
| P125, P126, P129 | held in part: both counts, a revocation and a wrong token, through the honest program. That operators refuse a thief was not checked | 131120, 131130 |
| P8, P14, P21, P22, P24, P26, P29, P31 to P33, P37 to P39, P41 to P52, P54 to P60, P64 to P70, P72, P74 to P83, P85 to P93, P95 to P98, P100, P101, P103 to P105, P108 to P115, P123, P124, P131 to P135, P137 | not checked. P71 is withdrawn | |

Nothing ran beside a real node or on several machines. No change after F was checked, such as `7edd2c8a`, which has a pool's command ask its node again.
