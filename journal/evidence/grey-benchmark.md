# Grey failures in the lab: the keys, the plain client and the benchmark

The lab's faults killed, cut off or lied. A stress test from outside showed nine cases in which machines that are only half broken cost more than a plain validator client loses. It needed proxies and firewall rules of its own, and the audit could not have seen most of the loss, since it excuses all beyond f faults.

## The keys

| Choice | Taken | Left, and why |
|---|---|---|
| Where a cut acts | On packets: the namespaces' router for real processes, `memnet` in virtual time | In the links' seam, as `isolate` does. That sees frames and not their way, so no detour could help. A wrapper of sockets would hide the TCP options that the links set |
| A stream under a cut | It stalls both ways, and goes on at Linux's next try | Dropping the bytes breaks TLS when the cut ends, which TCP never does |
| A flap and a frozen node | One fault for each outage, made when the plan is drawn | One fault with a period would excuse the sound time in between |
| Whom a cut makes faulty | In each committee, the fewest members that leave the rest connected | Its `who`: that excuses committees that hold only one end, and three members for a route that only a fourth has lost. Nobody: the promise says "and the rest connected" |
| A handed block | The chain remembers what it has served | Others' blocks that hash to their roots: every root would depend on whether our earlier blocks landed |

A detour costs no more time than the direct route here, since the seam delays each frame by its two ends' regions. Virtual time has no `TCP_USER_TIMEOUT`, no windows and no limit on uplinks. A `kill` leaves a port that refuses, where a dead machine is silent.

## Is virtual time true?

`3fefb753` in virtual time, beside the stress test's runs on real processes. The plain client's shares, written again in Go, equal those of that test's own model in every row.

| Case | Real processes | Virtual time | Plain clients' blocks |
|---|---|---|---|
| a broken route beside a dead member | 0 of 18 blocks, no attestation | the same | 75% |
| two broken routes | 0 of 18 blocks, all attestations | the same | 100% |
| nodes take 0.6 s | 1 or 2 of 20 | 2 of 20 | 100% |
| two nodes freeze | 0 of 20 | 0 of 20 | 50% |
| a slow uplink beside a dead member | 6 of 20 | 6 of 20 | 75% |
| two nodes lag | 12 of 22, 82% of attestations | the same | 64% |
| one lags beside a dead member | 12 of 22 | 12 of 22 | 57% |

With the key `cut` on real processes, the first case lost every duty before the detours, and none with them.

## The benchmark

    go run ./bench/grey gloas izar          # 37 minutes of one core; Izar's runs take 6 each
    go run ./bench/grey one-faulty far      # 10 minutes of one core

A mixture has 24 operators with a skew of 0.5, 64 validators with a committee each, three continents, builders, a build of 1 s, and four runs of 512 slots. Under Izar all committees have four members. Seeds 100 and 101 were kept for the report below, and 102 has been used.

For `3fefb753`, apply [the lab's patch](grey-benchmark-3fefb753.patch) to that commit, and copy `bench/grey` there. The patch changes no product code.

Seed 1, each operator in a fault for 3% of the time. Each cell is what the pool lost, and what plain clients lost.

| | Blocks of 2,048 | Attestations of 4,096 | Income |
|---|---|---|---|
| Gloas, `3fefb753` | 4 and 33.7 | 6 and 39.6 | 0.24% and 1.79% |
| Gloas, `77eac856` | 2 and 33.7 | 3 and 39.6 | 0.12% and 1.79% |
| Izar, `3fefb753` | 5 and 34.3 | 2 and 36.5 | 0.12% and 1.70% |
| Izar, `77eac856` | 2 and 34.3 | 0 and 36.5 | 0.02% and 1.70% |

`77eac856` has the detours and the fixes of parents, the status and the hop, but no lending. Each row was run once.

**A wrong guess: that `3fefb753` would miss a quarter of the plain clients' loss.** It does not on this seed. No single fault costs a committee anything, and independent faults at 3% overlap in half a percent of a committee of four's time. So a run's loss is a handful of events, and one seed cannot tell two releases apart.
A first draw left the share of time to chance. Two runs then had 4.3%, and lost 3 blocks of 1,024 under Gloas and 15 under Izar, against 31 and 33: one overlap of restarts decided the latter. The draw now takes the nearest of 100 to the share.

### New seeds

Each row was run once. `2a30b6e2` is this entry's change before a rebase; it has [slow leaders](../decisions/slow-leaders.md) and [reserves](../decisions/reserve-leaves.md). Each cell is the pool's loss, and the plain clients'.

| | Seed | Blocks of 2,048 | Attestations of 4,096 | Income |
|---|---|---|---|---|
| Gloas, `3fefb753` | 100 | 2 and 40.8 | 4 and 43.3 | 0.16% and 1.98% |
| | 101 | 5 and 29.5 | 4 and 34.8 | 0.19% and 1.60% |
| Gloas, `2a30b6e2` | 100 | 0 and 40.8 | 3 and 43.3 | 0.10% and 1.98% |
| | 101 | 0 and 29.5 | 2 and 34.8 | 0.07% and 1.59% |
| Izar, `3fefb753` | 100 | 9 and 39.5 | 3 and 42.8 | 0.20% and 1.96% |
| | 101 | 7 and 29.8 | 3 and 26.3 | 0.18% and 1.32% |
| Izar, `2a30b6e2` | 100 | 5 and 39.5 | 3 and 42.8 | 0.16% and 1.96% |
| | 101 | 0 and 29.8 | 0 and 26.3 | 0 and 1.31% |

Both releases lose under a quarter of what plain clients do. `defaf691` lost the same on seed 100 as `2a30b6e2`, so the two changes gained nothing there. Every loss had two faults in one committee:

| Lost | Cause |
|---|---|
| 1 block and 3 attestations | two members were dead at once |
| 4 attestations | a member had rebooted across an epoch's start, beside a dead one: [M14](../bugs/M14.md) |
| 1 attestation | a lagging node beside a dead member, in an epoch's third slot: [M2300](../bugs/M2300.md) |
| 4 blocks under Izar, which plain clients would all have landed | two members had been down together in the keys' first period, which has no reserve: [M1160](../bugs/M1160.md) |

| Seed 100: possible blocks that landed; within 2 s | `3fefb753` | `2a30b6e2` | Target |
|---|---|---|---|
| `one-faulty`, of 2,128 | 2,126; 2,035 | 2,128; 2,127 | 99.9%; 99% |
| `far` with bids, of 280 | 280; 246 | 280; 237 | 99% land |
| `far` self-built, of 280 | 268; 200 | 280; 253 | 99% land |

One self-built block lost its payload's fees to a leader that withheld the envelope. Beside two members that take fees, no block earned less.

### Seed 103

Once, at `113f055f`, after the fix of [M2700](../bugs/M2700.md). `3fefb753` was not run on this seed.

| The pool's loss, and the plain clients' | Blocks of 2,048 | Attestations of 4,096 | Income |
|---|---|---|---|
| Gloas | 1 and 37.1 | 1 and 49.0 | 0.04% and 2.14% |
| Izar | 7 and 40.3 | 3 and 45.8 | 0.17% and 2.10% |

Every loss had two members dead or recovering. Under Izar, six of those blocks count as possible, so 99.71% of the possible ones landed.
`one-faulty` landed all 2,128 blocks within 2 s. `far` landed 280 of 280 with bids and as many self-built, and 254 of each within 2 s.

### Causes

`--fault-share 0.2 --runs 2 --slots 224` makes overlaps common. At `3fefb753`, of 448 blocks and 896 attestations:

| Missed beside | Gloas: blocks | attestations | Izar: blocks | attestations |
|---|---|---|---|---|
| over f dead members, which no committee bears | 16 | 11 | 5 | 14 |
| members that recover, or await their leaves | 1 | 9 | 65 | 8 |
| a cut and another fault | 20 | 15 | 13 | 15 |
| frozen nodes | 3 | 0 | 7 | 0 |
| lagging nodes | 1 | 2 | 5 | 2 |
| slow links and nodes | 2 | 0 | 3 | 0 |
| all, and plain clients | 43 and 50 | 37 and 39 | 98 and 47 | 39 and 39 |

A miss is in the first row that fits. Under Izar, most of the 65 came while all four members were up.

At `77eac856` the same runs missed 23 blocks and 22 attestations under Gloas, and 84 and 24 under Izar. The row of cuts fell to 2, 0, 3 and 0. The row of recoveries did not change, and is the largest that can.

### One faulty member, and far committees

Seed 1, at `4c88b944`, before any fix. `one-faulty` has 38 kinds of fault in a committee of four, all but a flood.

| Suite | Possible blocks landed | Within 2 s |
|---|---|---|
| `one-faulty` | 2,127 of 2,128 | 94.9% |
| `far`, with bids | 279 of 280 | 89.3% |
| `far`, self-built with 21 blobs | 269 of 280 | 70.7% |

`3fefb753` landed 2,125, 279 and 272, and 94.9%, 89.3% and 72.5% within 2 s.

## The simulation

The range from 14,000,000,000 has these faults, alone and beside the restores, snapshots and wrong clocks of other ranges. It has no forwarders, so a cut there is harsher than in a pool.

The first 374 seeds found one miss, [M2340](../bugs/M2340.md), and nothing unsafe. With lending in, at `ce4dede2`, the first 569 found nothing unsafe, and one more miss.

In seed 14,000,000,443 two nodes of four lag, and a third is frozen for 2.4 s. At `77eac856` the block landed once that node thawed. At `ce4dede2` the laggards leave the round of the one good block, prepare a stale one in round 4, and stay there while the other two wait in round 5. That was read from the trace, and not narrowed to one commit.
