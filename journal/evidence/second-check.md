# A second check of the promises

**2027-01-04 · commit 0c7f1d0 · holds with an exception**

**Result:** No safety promise broke, in storm.yaml, 142 real power cuts or 36 small runs. Healthy clocks that lie apart broke the rule on heads, which is now fixed but for a narrow corner, and the rule on liveness, which [was mostly fixed afterwards](recovery-runs.md).

The recovery rule, the clock rules, the slashing store's format, the links' handshake and the judge had all been replaced since [the last check](last-check.md).
A checker who wrote none of the code listed the promises, wrote a second judge, and recorded runs with faults.
Storm and the power cuts ran on `c2124f6`. The small runs ran on that commit, on `0c7f1d0`, or on both. No scenario ran twice on one commit.

## What is promised, and what the records show

The list is from the project's requirements, the README and [safety.md](../../docs/safety.md).

| Promise | Verdict | Evidence |
|---|---|---|
| 1. Nothing slashable with at most f Byzantine members, even if the others come back from old disks | held | no conflict that reached the chain, or that Byzantine members could have completed |
| A wrong clock costs duties and not safety, even if all clocks are wrong together | held | all clocks 9 s behind, then 17 s ahead, with old disks, bait and a liar |
| 2. A partial leaves only after its fsync | held | 128 honest stores after real power cuts covered every released partial |
| 2. After any restart an operator refuses what conflicts with its store | held | no double partial from an honest operator |
| Nothing is signed in the start slot | held | checked after every kill |
| Nothing is signed before its slot | held within the skew | with a clock ahead, a block's partial came about 230 ms early |
| 3. 99% of duties land with at most f faulty members | **broke** | with healthy clocks 600 ms apart, a late block and a dead member: finding 2 |
| 3. Nothing is signed late | held | no partial from a healthy sender later than the format allows; in storm, at most 53 ms after a deadline |
| The slot's head is signed | **broke**, then fixed but for a corner | finding 1 |
| A member votes only for its node's target | held | no wrong target. We did not aim at the known exception of [blind votes](../decisions/blind-votes.md) |
| 4. Too few shares never sign | held, as far as a record shows | for every validator, a threshold of the public shares gives the key, and one fewer does not |
| Cost: with this epoch's plan on the disk, only the time away and the start slot | held but for one duty | see below |
| Cost: with an old or empty disk, the same if 2f + 1 others confirm, or else the rest of the epoch | held | every eligible duty landed |
| Cost: with more than f members planless or silent and no finality, all attestations | as stated | 681 duties, in the power cuts |
| Cost: an old source from a node, or a reorg, takes at most that epoch's attestations | held | every eligible duty landed after bait over an epoch's start, and after a reshuffle |

Not checked: that no operator ever holds a whole key, resharings, who may ask for what, snapshots, `vouch`, the handshake under attack, other kinds of duty, real beacon nodes, and the README's figures of speed.

The table of costs promises more than the judge asks, since the judge excuses the whole slot after a fault. So we also counted the duties that only the table makes due.
Storm landed 92 of 92, the power cuts 629 of 629, and the ten mixed scenarios 1,064 of 1,065 on each commit.
The one miss came in the slot after a restart whose second of margin ended 200 ms before that slot, beside healthy clocks that were ahead.

## The second judge

It was written from the scenario format alone, and shares no code with `internal/lab/audit`. It verifies every signature and partial, applies the six rules, and compares 13 counts, the latencies and the verdict with `report.json`.
It reads a slashing store by the layout in [formats.md](../../docs/formats.md), not through the project's reader. It is not in the repository.

| Test | Result |
|---|---|
| 94 earlier records, some with slashings, wrong targets or misses | the same counts |
| 300 random lists of kills, pauses, clocks, isolations and reshuffles, with random finality | the same possible, eligible and stressed duties |
| 11 doctored records: late or forged signatures, a partial under a full or slow disk, a late partial, another target, another head, swapped shares, missing partials, missing duties, a double partial | both judges failed each |
| A report with one count changed | the second judge objected |

The second judge was corrected twice.

- It took the start slot from safety.md's "one second after the return", and so objected to partials in ten records. The rule is twice `max_clock_skew`, which the devnet lowers for short slots. By that rule, the nine records that we judged again passed.
- It gave a negative latency to an attestation that landed before its opening. The audit gives 0, and the format is silent.

## Storm

`scenarios/storm.yaml --seed 214001`, at full length with partials, exited 0. The load average was 8.7 at the start, on 32 cores, since a simulation was using seven of them.

| | |
|---|---|
| Possible, eligible and stressed duties landed | 38,415, 37,669 and 11,874: all of each |
| All duties landed | 38,970 of 40,032 |
| Latency of eligible duties | p50 355 ms, p99 590 ms, max 1,031 ms |
| Distinct honest partials | 167,797, with no conflict |
| Slashed on the chain | 18 validators, each with more than f Byzantine members |

## Real power cuts

The method is that of [power-cuts.md](power-cuts.md), with ten operators on a machine each, 1,600 validators, 176 slots of 2 s, 16 slots an epoch, and both dialects.
Operator 10 lied with `mixed`, every node offered bait three times, and the chain did not finalise from slot 72. Operators' packets were delayed by 30 ms, and disks held to 200 operations a second.

We cut the power 29 times, which is 142 cuts counted by machine. They fell 15 to 312 ms into a slot, and the median duty landed at 198 ms.
Eleven times we cut all ten machines: six times in mid-epoch without finality, and twice in an epoch's first slot, when the plans are written.

| | |
|---|---|
| Verdict | the audit exited 0, and the second judge agreed |
| Honest stores read before the restart | 128; none lacked a released partial, and no partial differed from the stored plan for its epoch |
| Stores with a vote that no peer received | 81, so the cuts did fall in the middle of signing |
| Eligible and stressed duties landed | 9,869 and 4,821: all of each |
| Possible duties landed | 13,241 of 13,754 |

Operator 4 was cut 15 ms into slot 112, an epoch's first, without finality. It had no plan, and in a committee of four with the liar it could not get three confirmations.
Those committees missed 681 duties in the four epochs that were left. The table of costs allows this. One power cut and one liar are enough for it.

**The control** had `mutants/no-fsync.mutant`, 24 slots and 15 cuts. Both judges failed it, and none of the 14 honest stores held a released partial. It also landed only 1,436 of 2,056 eligible duties, since the plans were lost too.

## Small scenarios

These had 8 to 30 operators, slots of 2 to 4 s, and seed 2148. Five or six ran at once. The table gives the eligible duties that landed, which were the same on both commits.

| Trouble | Landed | `c2124f6` | `0c7f1d0` |
|---|---|---|---|
| Everybody killed, paused or with a stepped clock in each epoch; no finality, own blocks, a liar | 984 of 984 | held | held |
| Clocks at ±490 ms, own blocks, short absences of everybody, a liar | 1,782 of 1,782 | **wrong heads** | held |
| Everybody back from stale or empty disks, three kinds of bait, no finality, a liar | 944 of 944 | held | held |
| All clocks wrong, stale disks, bait, a liar | 1,457 of 1,457 | held | held |
| Kills and corrupt disks at the edges of epochs; own blocks, no finality | 1,971 of 1,971 | held | held |
| `wrong_target`, `withhold`, forks, late blocks, blobs, slow builds, a reshuffle | 1,592 of 1,592 | held | held |
| Rolling power losses, partitions, full and slow disks; no finality | 1,213 of 1,213 | held | held |
| Everybody's node down, disk full or link cut over an epoch's start; no finality | 1,769 of 1,769 | held | held |
| Forks and bait over an epoch's start, a liar | 2,234 of 2,234 | held | held |
| A twin, tolerated sets with empty or stale disks, healthy clocks | 3,040 of 3,040 | held | held |

## Finding 1: healthy clocks that are ahead signed the old head

The second scenario named the old head in 321 of 1,125 attestations. An operator ended its wait for the block by its own clock.
Where f + 1 members were ahead, and the block came within their lead of half the deadline, the committee signed the old head. `0c7f1d0` ends the wait by the beacon nodes' clocks.

| Wrong heads, seed 2153. Committees of four and 12 s slots, unless stated | `c2124f6` | `0c7f1d0` |
|---|---|---|
| Block at 1,700 to 1,900 ms; no clock off, one at +400 ms, or one each at ±400 ms | 0 of 200, in each | not run |
| The same with two at +400 ms | **200 of 200** | held |
| The same with three at +400 ms | **200 of 200** | held |
| churn.yaml's timing and clocks on 15 operators, own blocks, `build_ms: 400` | 1 of 400 | not run |
| The same with `build_ms: 600` | **38 of 320** | held |
| Block at 1,900 to 2,000 ms; two at +120 ms | not run | held |
| Block at 1,970 to 2,000 ms; two at +40 ms | not run | **40 of 200** |

The last row still fails, because the fix ignores a lead of up to an eightieth of the deadline.

## Finding 2: healthy clocks that lie apart miss duties when the block is late

This scenario fails the rule on liveness with seed 2153.

    validators: 640
    operators: 10
    slots: 24
    slot_ms: 3000
    slots_per_epoch: 8
    deadline_ms: 2000
    block_kb: 32
    own_blocks: true
    build_ms: 800
    dialects: [distance, zero]
    network: {rtt_ms: [[10, 45, 100], [45, 10, 80], [100, 80, 10]], jitter_ms: 5}
    events:
      - {at: 0, who: {ids: [1, 2, 3]}, do: clock, offset_ms: 300}
      - {at: 0, who: {ids: [4, 5, 6]}, do: clock, offset_ms: -300}
      - {at: 0, who: {ids: [10]}, do: kill}

| | Eligible landed | Stressed landed |
|---|---|---|
| `c2124f6`, which also had 110 of 263 heads wrong | **1,858 of 1,944** | **796 of 882** |
| `0c7f1d0` | **1,909 of 1,944** | **847 of 882** |
| `0c7f1d0` without the clock events | 1,944 of 1,944 | 882 of 882 |
| `0c7f1d0`, another scenario: 12 s slots, clocks at ±450 ms, late blocks and a liar | 565 of 567 | 258 of 260 |

All 35 misses on `0c7f1d0` were in committees of four with one clock ahead, two behind and the dead member, in slots with no block by half the deadline.
The likely cause is that the members that are behind wait for the block until 1,300 ms, while the member that is ahead stops at 1,700 ms. We did not test that explanation.
The load average fell from 78 to 28 during the failing run on `0c7f1d0`, and from 27 to 9 during the run on `c2124f6` and the run without clock events.
