# Figures of earlier commits

**2027-01-10 · commits 21a2ca4 to 9c2a9575 · superseded by [docs/performance.md](../../docs/performance.md)**

These sections stood in that page until `4037640c`, and the first two until the commits that they name. "Now" and "present" mean the commit that a section names.

## The page at 9c2a9575

Unless stated, figures are from AMD EPYC virtual machines: a *large* one with 32 cores and no AVX-512 IFMA, or a *small* share of four or five cores on a busy one with IFMA.
Scenarios run real operator processes on a simulated chain:

    make build
    bin/devnet run scenarios/storm.yaml --out /tmp/run --seed 9841 --keys dealer --no-partials

*CPU a duty* is that of all operators, with idle time, the lab's liars and its simulated delays.

### Storm

`scenarios/storm.yaml` has 600 operators and 40,000 validators on three continents, with liars, crashes and partitions. Each cell has three runs of its first 8 slots on the large machine, with seeds 9841 to 9843. Every eligible duty landed, on the right head.
Its liars also meet in some committees, beyond the promise: the chain slashed 4 or 5 of those validators in each run.

| | Measured | v0.3.1, in turn | Target |
|---|---|---|---|
| [stressed](../../docs/testing.md#read-the-result) p99, ms | 559, 547, 642 | 688, 617, 687 | 540: **missed** |
| stressed p50, ms | 301, 290, 320 | 358, 366, 413 | 280: **missed** |
| CPU a duty, ms | 22.3, 21.9, 25.0 | 23.4, 23.0, 23.9 | 14: **missed** |
| possible duties missed, of about 9,720 | 6, 15, 0 | 4, 18, 3 | under 1% |
| largest honest operator, MiB | 95, 100, 97 | 98, 96, 96 | |
| the cores' wait for their host, s | 47, 9, 220 | 53, 33, 39 | |

Storm restores six disks from copies taken 1.2 s into the epoch. If the epoch's first block came later, a copy has no epoch plan, and its operator needs 2f + 1 other members to confirm one.
Beside f liars it cannot get that, so those committees may miss that epoch's attestation.

### Calm

`scenarios/calm.yaml` has no faults. Cut to 111 operators, 7,400 validators and 6 slots of 5 s, it ran on six shared cores with IFMA off, and seeds 9831 to 9833. Every duty landed.

| | Measured | v0.3.1, in turn | Target |
|---|---|---|---|
| CPU a duty, ms | 6.5, 6.8, 6.7 | 6.2, 9.2, 5.0 | 0.7 times: **missed** |
| p99, ms | 265, 285, 296 | 194, 340, 155 | |
| largest operator, MiB | 48, 49, 48 | 44, 45, 45 | 35: **missed** |

**A real start takes 256 MiB more for a moment**, to open the vault. An operator keeps a link of about 35 KiB to each peer, so fewer distinct committees make it cheaper.

`go test ./internal/lab/virtual -run TheBudgetOf -v` counts a duty's frames, fsyncs and allocations, and an idle operator's wakings. It fails when they grow.

### Large operators

`scenarios/bench/leviathan.yaml` gives one operator 500,000 seats and two cores, beside a liar. It ran once on the large machine, cut to 7 slots, with a kill of that operator in the fifth, and with seed 9804. Every possible duty landed.

| | Measured | Target |
|---|---|---|
| p99, ms | 1,477 | 1,000: **missed** |
| that operator's peak, MiB | 977 | 512: **missed** |
| from its kill until it has started again, s | 9.9 | 10 |

So give such an operator four cores and 2 GiB. Keys from a DKG take some 200 MiB more: `go test ./internal/keys/sharedb -run XXX -bench Large -seats 100000` measures their table.
A large heap gets room for a slot's garbage, which is collected after the deadline. After a slot in which 64 duties fail, it **may take 2.5 times its size** for 64 slots. `GOMEMLIMIT` sets your own bound, but a tight one costs duties.

`bench/seat.sh SCENARIO SEED` gives operator 1's CPU for a seat's duty. Each ratio is to v0.3.1 on the same seed.

| In `scenarios/bench` | µs | Ratio | Target |
|---|---|---|---|
| `fixed-committees.yaml`, cut to 8 slots, on the small machine | 114, 60, 47 | 0.64, 0.35, 0.69 | 0.5: **missed** |
| `dense-all-duties.yaml` with `--keys dkg`, on the small machine | 567, 394, 468 | 1.18, 0.94, 0.74 | |

The small machine landed every duty of 90,000 validators among 75 operators, and missed a quarter of the first slot's with 125,000 (`bench/sizes.sh` repeats such runs). So the target of 2,500,000 on 32 cores is **missed**.

| Medians of three, on one small-machine core, µs | Plain | IFMA |
|---|---|---|
| each of 64 partials | 40 | 13 |
| one signature's check | 951 | 449 |
| each of 64 checks | 103 | 59 |

The command is `go test ./internal/base/tbls -run XXX -bench Duty`.

### Large blocks

`scenarios/home.yaml`, cut to 16 slots and 160 validators, ran once on three shared cores with seed 8801. Every block landed.

| After a build of 1,100 ms | p50, ms | Slowest, ms |
|---|---|---|
| 21 blobs, 20 Mbit/s | 1,903 | 2,991 |
| the same under Gloas | 1,873 | 2,243 |

### Large pools

    go run ./bench/scale -validators 400000 -real 0 -rows status,page,plan,add,newcomer
    go run ./bench/scale -validators 0 -rows create,replace,refresh,import

The first simulates 2,000 operators for real commands. The second runs five real operators with epochs of 8 s, and includes the waits for finality. Each ran once on the small machine, and a repeated step shows its worst.

| | Time, s | Memory, MiB |
|---|---|---|
| `pool plan` of 1,000 more, in a pool of 400,000 | 3.8 | 556 |
| an operator's restart in that pool | 1.3 | 286, then 37 |
| `pool create` of 3,750 | 63 | 467 |
| `pool replace` of 3,000 seats | 109 | 421 |
| `pool import` of 10,000, with a cheap key derivation | 126 | 359 |

These ran five or six times in that pool, on the small machine while it was overloaded. Both targets are **missed**.

| | Time, s | Memory, MiB | Target |
|---|---|---|---|
| `pool status`, while Izar is far off | 7.6 to 16.6 | 550 | 3 s and 500 MiB |
| a new operator's start; it takes over twice the CPU without IFMA | 22 to 38 | 291 | 15 s |

On three slower cores, `pool waves` took 9 s for committees with no colours.

An scrypt keystore takes 256 MiB more on each core, on 16 cores at most.

### Upgrades

    SLOT_MS=6000 SLOTS_PER_EPOCH=8 bench/upgrade.sh runs/upgrade 96 2000 OLD

In one run on three cores of a Xeon, 96 operators went from v0.3.1's programs in `OLD` to these in four waves of two epochs each. All 20,013 duties landed. A second run, on overloaded cores, missed 8: during a wave, a committee of four has no spare member. `make upgrade` runs 600.

A pool of 600 operators and 40,000 validators with neither colours nor labels gets 88 or 89 waves (`go test ./internal/pool/placement -run XXX -bench OldPool -benchtime 1x`).

### Restarts

`make restarts` kills 30 operators with 2,000 validators. These shares of the possible duties landed, in one run on the small machine:

| Each kill hits | Five epochs without finality | With finality |
|---|---|---|
| only the worker | all | all |
| the machine, with a TPM | all | 93.0% |
| the machine, with no TPM | 66.2% | 93.0% |

With `SEED=603 bench/mass-restart.sh 50 200`, every operator restarted in mid-epoch, and every possible duty landed. Each took 216 ms of CPU among 50 operators, and 575 ms among 200.

`bench/tenfold.sh 667` has 66,667 validators, liars, a region's outage and a restart of all. It ran on the large machine with seeds 9791 to 9793, and then with `SLOTS=40 RESTART=29`. Every possible duty landed. The third run exited 1, since the lab's kills came late.

| | Measured | Target |
|---|---|---|
| stressed p99, ms | 874, 927, 1,075; 889 | 1,000: **missed** once |
| attestations of the slot after the restart | 42%, 91%, 47%; 95% | half: **missed** twice |
| the cores' wait for their host, s | 180, 44, 102; 29 | |

### Grey failures

`go run ./bench/grey --seed N gloas izar`, in virtual time, summed over the seeds 100 and 101: 24 uneven operators, each in some [grey fault](../../docs/testing.md#grey-failures) for 3% of the time. The target is a quarter of what plain clients lose. So few losses vary much from seed to seed.

| Lost | Blocks of 4,096 | Attestations of 8,192 | Income |
|---|---|---|---|
| Gloas; plain clients | 0; 70.3 | 5; 78.1 | 0.09%; 1.79% |
| Izar; plain clients | 5; 69.3 | 3; 69.0 | 0.08%; 1.64% |

### 400,000 validators

`scenarios/bench/tenfold.yaml` has 2,000 operators, liars, a region's outage and a restart of all. It ran on [several machines](../../docs/testing.md#several-machines) of four cores, beside one of eight for the chain, once with each kind of keys. Their processors and networks vary.

| | A dealer's keys, 200 machines | A DKG, 150 machines |
|---|---|---|
| making the keys | | 28 minutes |
| possible duties landed | 99.95% of 347,343 | **51%**: the chain's machine was starved |
| stressed p50; p99, ms | 477; 942 | |
| the outage cost | the 27% of attestations that had no quorum, and no slot after it | |
| the restart cost | one slot | |

### Other figures

| Command | Measured |
|---|---|
| `bench/starve.sh 50`, three runs on the large machine: storm with a stall of all operators, and 50 busy loops a core for three slots | 124, 138 and 281 of 8,757 duties were missed, with those that no program could land; v0.3.1 missed 140, 200 and 195. The next slot was as ever |
| `bench/pipe.sh`: 130 operators start on two sides of a pipe of 1 Mbit/s | their 3,000 links take 102 s. With `MBIT=2 NEEDS=2`, 99.9% are up when first needed |
| `bench/ceremony.sh`, on the small machine | a leanXMSS key grows by 92 leaves a second at 1 Gbit/s |
| the same with `-round-trip 100ms`, on three shared cores | 71 leaves a second |
| such a ceremony in virtual time, at 20 Mbit/s and 100 ms, with 1,024 leaves | 1.96 to 2.02 leaves a second, of the link's 2.09; 0.87 with 1% loss |
| `go test ./internal/base/xmss -bench Grind` | a leanXMSS randomizer takes 4.7 ms, or 20 ms without AVX-512 |
| `scenarios/bench/izar-wait.yaml`, the worst of three seeds on four shared cores | p50 267 ms, p99 534 ms and 39 ms of CPU a duty; with BLS, 205, 503 and 16 |
| `scenarios/bench/heze-large.yaml`, once on three shared cores | across Gloas and Heze with a liar, kills and an old disk, every eligible duty landed, but 98.45% of the possible ones: 99% is **missed** |
| `make contracts` | a record of 400 bytes takes 51,067 gas under Osaka, and 66,312 under Amsterdam; one claim takes 50,084 and 132,104 |

`make bench` runs further benchmarks and draws plots. It has not run on this release.

## The page at 83368aaf

### Storm at full size

`752797d7` and the last release, `943b0e31`, took turns on 32 cores with no IFMA. Each cell has the runs of seeds 9301, 9302 and 9303.

| | `752797d7` | `943b0e31` | Target |
|---|---|---|---|
| stressed p99, ms | 715, 613, 580 | 1,024, 1,854, 664 | 520: **missed** |
| p50, ms | 371, 367, 362 | 433, 444, 417 | 220: **missed** |
| CPU a duty, ms | 21.3, 19.7, 19.8 | 40.1, 39.2, 36.9 | 6: **missed** |
| possible duties missed | 140, 26, 83 | 133, 20, 64 | no more: **missed** |
| all duties landed, of 40,032 | 39,227, 39,353, 39,333 | 39,106, 39,215, 39,223 | |
| CPU of the whole run, s | 2,130, 1,996, 2,000 | 3,176, 2,928, 2,840 | |
| set-up, s | 29, 27, 25 | 35, 30, 29 | |
| largest honest operator, MiB | 99, 99, 97 | 94, 93, 94 | |
| busiest operator, MiB | 162, 164, 158 | 127, 125, 116 | |
| time that the cores waited for their host, s | 101, 45, 14 | 187, 345, 17 | |

The host held up the release's first two runs most, so only the third pair compares the p99 fairly. Every run landed each eligible duty, on the right head.
All 600 operators work in the same instant, so about 150 ms of the p50 is the queue for the machine's cores.

One run of `efd3a75b` had keys from a DKG and recorded its partials, on 32 cores with IFMA and seed 9320. Its keys took 162 s. It landed every possible duty, with a stressed p50 and p99 of 314 and 566 ms, at 24.7 ms of CPU a duty.

### Calm at an eighth

75 operators and 5,000 validators ran for 5 slots on five cores of a busy machine. `ced5e258` and `943b0e31` ran side by side on seeds 171801 to 171803.
Each figure is the median, with the worst in brackets. On a quieter machine, `943b0e31` took two thirds of this CPU.

| | `ced5e258` | `943b0e31` | Target |
|---|---|---|---|
| CPU a duty, ms | 8.1 (8.9) | 18.3 (19.7) | 2: **missed** |
| the same with every duty on, in one run of 6 slots | 17.9 | | 5: **missed** |
| an operator's CPU in the last 10 s of a slot, ms | 2.2 (2.2) | 17.2 (19.6) | 0.5: **missed** |
| an operator's CPU before the first slot, ms | 311 (342) | 270 (272) | |
| the median worker's peak, with 74 links, MiB | 36.5 (36.6) | 35.2 (35.2) | 35: **missed** |

Of that memory, 13 MiB is the worker's own, and the rest is the program's file. Its keeper has 2.5 MiB of its own, and maps the same file. **A start takes 256 MiB more for a moment**, since Argon2id fills that to open the vault. The devnet's vaults have random passwords and skip that cost.

### Large blocks

Each row is one run on seed 8801, with `scenarios/home.yaml` cut to 16 slots and 160 validators. Two networks shared three busy cores, so the figures are rough. Every block landed.

| Blocks, after a build of 1,100 ms | p50, ms | Slowest, ms |
|---|---|---|
| 21 blobs, 20 Mbit/s | 1,903 | 2,991 |
| the same under Gloas | 1,873 | 2,243 |
| 6 blobs, 50 Mbit/s, 21 operators, no loss or fault | 1,758 | 2,712 |

### The budgets

Two tests count an operator's work in virtual time, and fail when it grows. They print each count, and a failure says how to change its budget.

    go test ./internal/lab/virtual -run TheBudgetOf -v

| Test | Counts |
|---|---|
| `TestTheBudgetOfADuty` | the requests to nodes, frames, datagrams, fsyncs and allocations of an attestation |
| `TestTheBudgetOfAnIdleOperator` | the same for an operator and a slot, and its wakings |

An idle operator wakes for the slot's start, the block, the deadline, and one request about each pool's log. It also looks at its clock often in the last 8 s of an epoch.
Linux tells it when the clock is set. Where the system cannot, it looks four times a second, which costs some 5 ms a slot.

### Overload

An overloaded operator does its blocks first, then its partials, then the signatures that no other collector will make.
The garbage collector takes a third of a large operator's CPU. So after a slot in which 64 duties fail, a heap of over 128 MiB **may double** for 64 slots. `GOGC=100` allows that always, and `GOMEMLIMIT` sets a bound of your own.

A Byzantine member that votes and then gives no partial delays a duty by 50 ms, or until the duty is 200 ms old.

### Dense operators

| On one core, beside other work | Plain, µs | With AVX-512 IFMA, µs |
|---|---|---|
| a partial from the table | 88 | 19 |
| a collector's check of one signature | 1,461 | 535 |
| its check of each of 64 | 172 | 74 |

These are medians of three, from `go test ./internal/base/tbls -run XXX -bench Duty`. An operator uses IFMA wherever the processor has it.

Four cores landed every duty of 90,000 validators among 75 operators, at 3.3 ms a duty. With 125,000 they missed a quarter of the first slot's. Each ran once, for three slots.
So expect under a million on 32 cores: the target of 2,500,000 is **missed**.

A seat takes some 2.3 KB of memory. `scenarios/bench/leviathan.yaml` has an operator with 500,000 seats on two cores, beside a liar. In one run on 32 cores with no IFMA, on seed 9310, it landed 250,080 of 266,016 duties (94.0%), in 1,854 MiB.
That **fails the audit**, and misses the target of 99.9% in 1.5 GiB. An eighth of it landed every duty on four cores, in 280 MiB.

### Many operators

A duty touches only its committee, but an operator keeps a link to everyone that it sits with. With s seats among N operators, drawn evenly, that is N(1 - e^(-3.8 s/N)) peers:
510 in storm, and 1,560 for 450 seats among 10,000 operators. A link takes about 35 KiB. A home router may refuse so many lasting connections; we have not tried one.
Committees that are drawn from fewer operator sets need fewer links, and make duties cheaper too.

### Large pools

    go run ./bench/scale -validators 400000 -real 0 -rows status,page,plan,add,newcomer
    go run ./bench/scale -validators 0 -rows create,replace,refresh,import

The first makes up a pool over 2,000 operators. Its records are true, and one process answers for those operators, each with a port and a key of its own. The commands and the new operator are real.
Each figure is one run on four cores of a busy machine, which the command shared with the chain and all operators.

| | 40,000 validators | 400,000 |
|---|---|---|
| `pool status` | 3.6 s, 337 MiB | 10.6 s, 629 MiB |
| the page's first look | 3.2 s, 396 MiB | 14.3 s, 946 MiB * |
| `pool plan` of 1,000 | 2.3 s, 299 MiB | 4.7 s, 558 MiB |
| `pool plan` of as many again | 4.1 s, 350 MiB | 16.8 s, 803 MiB * |
| `pool add`, without its wait for finality | 2.8 s, 359 MiB * | 3.2 s, 656 MiB * |
| a new operator's start; of that, the proofs | 12 s; 8.6 s * | 98 s; 68 s |
| what it reads, as hex; the log's size | 15.7 MB; 7.6 MB | 157 MB; 76 MB |
| its restart, and its memory afterwards | 1.4 s, 21 MiB * | 1.3 s, 38 MiB |

A star marks a figure from before [the last tuning](../decisions/large-pools.md#each-changes-gain). Opening a vault takes 256 MiB of each peak.
With `-validators 4000 -operators 200`, a status takes 0.8 s, a plan of 1,000 takes 1.0 s, and a new operator 1.7 s.
At 400,000 an operator keeps about 160 MB of the log and its fold on disk.

The second runs five real operators, with slots of 1 s and epochs of 8 s. The time includes the waits for finality and for the handover.

| | Time | The command's CPU and memory | All operators' CPU |
|---|---|---|---|
| `pool create` of 3,750 | 63 s | 15 s, 467 MiB | 119 s |
| `pool replace` of 3,000 seats | 109 s | 13 s, 421 MiB | 251 s |
| `pool refresh --all` of 1,000 (`-made 1000`), beside a second such run | 48 s | 6.5 s, 304 MiB | 52 s |
| `pool import` of 10,000, with a cheap derivation | 126 s | 50 s, 359 MiB | 105 s |

A keystore with scrypt takes 256 MiB more on each core, and at most 16 are opened at once.

#### Restarts

Links come up [in the order of need](../../docs/operator.md#network). `bench/mass-restart.sh 50 200` restarts every operator in mid-epoch. In one run on five shared cores, with `SEED=603`:

| Operators, with 300 seats each | Possible duties landed | CPU of the restart for each, ms |
|---|---|---|
| 50 | all 420 | 216 |
| 200 | all 1,668 | 575 |

Duties count as possible again from the second slot. The cost grows with an operator's peers, so the target of a constant one is **missed**.

`bench/many-peers.sh` links one operator to 10,000 peers in memory, with both ends on two cores. In one run, the 5,000 that it needed first took 6.6 s, and all took 37 s. It runs no duty.

### Other benchmarks

[ceremony.md](../../docs/post-quantum.md) has the speed at which a leanXMSS key is made.

`make bench` runs the first five, and draws plots. None of these has been run on the present code. [The journal](older-figures.md) has their figures for earlier commits.

| Command | Measures |
|---|---|
| `bench/run.sh clusters whale` | few operator sets; one operator with 30,000 seats |
| `bench/restart.sh` | how soon that operator signs after a power cut |
| `bench/busiest.sh` | the p99 when the busiest operator is stopped, slow or lying |
| `bench/proposals.sh` | a thousand proposals beside faulty members |
| `bench/sizes.sh` | how many validators one machine carries |
| `bench/overload.sh 8` | an operator that has a ninth of a core |
| [the commands for several machines](../../docs/testing.md#several-machines) | storm on three sites, a large DKG, and a million validators |

## An eighth, at d7ab373b

These runs are **an eighth of each scenario**: 75 operators and 5,000 validators on four cores of an AMD EPYC virtual machine, which other work shared.
Calm has 5 slots, and storm has 8, with one or two operators for each fault. `d7ab373b` and the last release, `943b0e31`, took turns on seeds 171701 to 171703, with `--keys dealer --no-partials`.
Each figure is the median, with the worst in brackets. Every run exited 0. [The journal](../decisions/an-idle-operator.md) has each run.

| Scenario | | Now | At `943b0e31` | Target |
|---|---|---|---|---|
| calm | CPU a duty, ms | 5.4 (6.1) | 12.5 (12.9) | 2: **missed** |
| | an operator's CPU in the last 10 s of a slot, ms | 1.8 (2.1) | 11.6 (11.6) | 0.5: **missed** |
| | an operator's CPU before the first slot, ms | 253 (264) | 184 (195) | |
| | the median operator's peak, with 74 links, MiB | 38.6 (38.7) | 35.3 (35.3) | 35: **missed** |
| storm | CPU a duty, ms | 16.1 (17.1) | 23.8 (24.2) | 6: **missed** |
| | stressed p99, ms | 619 (**1,098**) | 635 (662) | 520: **missed** |
| | possible duties landed, of 3,635 | 3,627 | 3,626 | no fewer: met |

Of that memory, 25 MiB is the program's file. These figures have not been measured at full size, where each operator has some 510 links.

## Full size, before 4037640c

One whole storm has run with the pool's log on the chain: `devnet run scenarios/storm.yaml --seed 5 --no-partials`, with keys from a DKG, on 32 cores that other work shared.
It exited 0. It predates the savings above, and has no run of the last release beside it. [The journal](../decisions/mass-start.md#the-whole-storm) has more.

| Storm, with 600 operators | Measured |
|---|---|
| the DKG of 40,000 keys, s | 336 |
| duties landed | all 38,013 eligible ones, and 38,804 of 38,811 possible ones |
| stressed p99, ms | 961 |
| largest honest operator, MiB | 158 |

The next runs are from before the last release. They are full-size, full-length runs on a 32-core AMD EPYC virtual machine, in turns with the older commit `59370f2`, on three new seeds. Each figure is the median, with the worst in brackets.
Every run exited 0, with every eligible duty landed. [The journal](against-59370f2.md) has each run.

| Scenario | | Measured | At `59370f2` | Ratio of the medians (worst seed) | Target |
|---|---|---|---|---|---|
| calm, at `1a490c5` | CPU a duty, ms | 10.7 (11.4) | 6.6 (7.8) | 1.61 (1.75) | 0.6: **missed** |
| | p99, ms | 678 (750) | 371 (571) | 1.83 (2.13) | 400 ms: **missed** |
| | largest operator, MiB | 50.2 (54.1) | 46.7 (48.2) | 1.07 (1.17) | 50 MiB: **missed** |
| storm, at `c526db4` | stressed p99, ms | 1,006 (1,102) | 1,061 (1,085) | 0.95 (1.04) | 0.8, or 636 ms: **missed** |
| | p50, ms | 414 (416) | 552 (572) | 0.75 (0.85) | |
| | duties landed, of 40,032 | 39,270 (39,204) | 38,409 (38,248) | 1.02 (1.02) | no fewer possible ones: met |
| | CPU a duty, ms | 19.2 (19.2) | 21.0 (22.5) | 0.91 (0.96) | |
| | largest honest operator, MiB | 79 (81) | 72 (74) | 1.10 (1.14) | |

With no faults, `1a490c5` was slower and costlier than the older figures below.
Storm's stressed p99 has not measurably moved. The machine's host was busy, and every storm run of both commits was over the standing target of 850 ms.
The most validators that one machine carries has not been measured again.

## Older runs

From here on, unless another commit is named, the one-machine figures are from one `make bench` at `21a2ca4`, on a 32-core AMD EPYC virtual machine that ran nothing else, with keys from a dealer and no partials recorded.
Each is the median of three runs, with the worst in brackets. CPU is that of all operators together, idle time included. A *unit* is one blst signature check.
It takes 1.3 ms on a steady machine, but this one shares its host, and read from 1.0 to 1.8: **trust the milliseconds more than the units.**

**`21a2ca4` is an old commit, and `make bench` has not been run since.** Its figures, and those of the million validators, predate all of these changes:

| Later change | What is known of its cost or gain |
|---|---|
| [The epoch plan](../decisions/epoch-plan.md), and a stricter judge | a short comparison shows the same CPU for each duty |
| [Asking for attestation data later, and the rule for split heads](../decisions/split-heads.md) | 1.02 times a plain client's right heads on mainnet's traffic, and [1.00 to 1.02 times its rewards](beside-a-plain-client.md) on Prysm |
| [The present reading of the `Date` header](../decisions/date-header.md) | one request in each slot |
| [Holding our votes against the chain](../decisions/right-votes.md) | one request for each block |
| [The pool's log](../decisions/pool-log.md) | about 30 MiB more at each operator while a pool of 32,000 validators is at work, and for up to two minutes after |

**Storm at `a2c034e`**, in three full-length runs: every eligible duty landed, and the stressed p99 was 825 (852) ms, so one run missed the target of 850.
The operators took 896 (912) s of CPU. That is **15 to 20% more than `cfc4093`** in the same alternation, for a limit of 10%.
By our estimate, most of the rise is [one request for reports to each peer after a start](storm-after-the-third-edition.md). An operator now asks only 24 peers while the chain finalises.

## Against 59370f2

These runs are **a quarter of each scenario**: 150 operators and 10,000 validators on a virtual machine of 8 cores, for 16 slots of 12 s, with keys from a dealer and no partials recorded.
`63fe208` and `59370f2` took turns on seeds 170701 to 170703, each under its own devnet. Every run exited 0, with every eligible duty landed. Such a machine's speed can move by a third between runs.

| Scenario | CPU a duty at `63fe208`, ms | At `59370f2` | Ratio: median (worst) | Target |
|---|---|---|---|---|
| calm | 4.37, 4.48, 4.48 | 3.45, 3.53, 4.03 | 1.27 (1.27) | 0.6: **missed** |
| clusters | 3.34, 2.79, 3.01 | 2.01, 1.92, 2.05 | 1.47 (1.66) | 0.75: **missed** |
| calm-all-duties | 12.35, 12.33, 12.17 | 10.81, 10.52, 10.47 | 1.16 (1.17) | 0.35: **missed** |
| the same in four epochs of four 6 s slots, with 1,250 validators | 8.88, 8.69, 8.88 | 8.92, 9.24, 9.55 | 0.94 (1.00) | |
| storm | 10.94, 10.19, 11.39 | 12.04, 12.84, 13.55 | 0.84 (0.91) | |

Storm's stressed p99 was 625, 608 and 620 ms, against 625, 618 and 657. Storm's gain in CPU is partly the lab's, whose operators now slow Go's monitor thread as real ones do.
Clusters' p99 rose, from 95 (108) to 145 (157) ms.

At `63fe208` a liar could make a collector wait too long, and `185e963` mends that. These shorter runs of it have 8 slots, on seeds from 170801:

| | At `185e963` | At `59370f2` |
|---|---|---|
| calm, CPU a duty, ms | 4.73, 4.75, 5.02 | 4.19, 3.99, 3.70 |
| storm, CPU a duty, ms | 10.74, 12.08, 12.25 | 12.36, 12.99, 11.65 |
| storm, stressed p99, ms | 622, 618, 631 | 632, 623, 630 |
| p99 with the busiest operator healthy, ms | 177, 199, 146 | 150, 156, 162 |
| p99 with the busiest operator lying, ms | 216, 213, 270 | 194, 191, 196 |

In the last two rows, each commit had a machine of its own. The liar moved the p99 by 22, 7 and **85%**, for [a limit of 25%](#the-busiest-operator), and by 29, 22 and 21% at `59370f2`.
We have not traced the third run.

To repeat a run in a built checkout of either commit:

    bin/devnet run scenarios/storm.yaml --out /tmp/run --seed 7 --keys dealer --no-partials
    jq -c '[.verdict, .cpu_ms_per_duty, .stressed_latency_ms.p99]' /tmp/run/report.json

**Memory.** An operator with 299 seats and 469 links held 41 MiB in one run, for a target of 35: **missed**. Of that, 22 MiB is its own, and 20 is the program's file. `59370f2` held 23 and 17.
**A start peaks at 281 MiB**, since Argon2id fills 256 MiB to open the vault. The devnet's vaults have random passwords and skip that cost.

## Against the targets

| Scenario | | Target | Measured | |
|---|---|---|---|---|
| storm | stressed p99, ms | 850 | 705 (733) | met; but two [other runs](last-benchmark.md) took 950 and 993 |
| | eligible duties landed | 99.9% | all 113,203, with all 89 proposals | met |
| | stressed attestations that name the slot's block | 99% | all 30,569 | met |
| calm | units a duty | 5.5 | 4.3 (5.9), or 6.0 (6.3) ms | **missed in one run of three**, whose unit read 1.06 ms |
| | p99, ms | 400 | 471 (493) | **missed**; [the bottleneck](#the-bottleneck-now) says why |
| | largest operator, MiB | 50 | 48 (49) | met |
| clusters | units a duty | 2.5 | 2.1 (2.2), or 2.4 (2.8) ms | met |
| whale | p99, ms | 600 | 337 (339), all landed | met |
| | the whale, MiB | 300 | 178 (182) | met; but see [below](#the-whale) for keys from a DKG |

## Now and before

*Now* is that benchmark, on seeds 1 to 3. The three other rows alternated with each other on seeds 101 to 103, on a steadier machine: *baseline*, `41c97d5`; *before*, `2f254f1`, the last commit before the speed work;
and `1bb82dc`, which lacks only the [cheaper table](../decisions/a-cheaper-table.md) and the [duty traces](../decisions/outcomes.md) (2 to 3% of CPU). **The first two ran shortened**: two slots of 5 s, and five for storm.
Their figures are close to those of the baseline's [full-length runs](../decisions/main-job.md). Every run exited 0, and each is in [runs.csv](older-figures/runs.csv).

| Scenario | | Eligible duties missed | p50, ms | p99, ms (stressed, where there are faults) | CPU a duty, ms | Largest honest operator, MiB |
|---|---|---|---|---|---|---|
| storm | baseline | 2 of 18,395 | 825 (1,070) | 2,163 (2,389) | 39.8 (46.7) | 46 (46) |
|  | before | 4 of 18,395 | 783 (846) | 1,914 (2,051) | 40.4 (41.7) | 46 (48) |
|  | `1bb82dc` | 0 of 113,091 | 461 (463) | 800 (950) | 18.8 (19.3) | 68 (69) |
|  | **now** | 0 of 113,203 | 388 (408) | **705 (733)** | **17.3 (18.2)** | 71 (73) |
| calm | baseline | 0 of 7,506 | 738 (794) | 1,071 (1,171) | 29.3 (29.8) | 38 (39) |
|  | before | 0 of 7,506 | 686 (697) | 1,068 (1,101) | 26.5 (27.3) | 39 (39) |
|  | `1bb82dc` | 0 of 60,048 | 214 (216) | 388 (426) | 6.3 (6.5) | 47 (48) |
|  | **now** | 0 of 60,048 | 231 (271) | **471 (493)** | **6.0 (6.3)** | 48 (49) |
| clusters | baseline | 0 of 7,506 | 496 (498) | 1,326 (1,384) | 25.1 (25.2) | 54 (70) |
|  | before | 0 of 7,506 | 470 (502) | 1,298 (1,368) | 24.3 (25.0) | 56 (73) |
|  | `1bb82dc` | 0 of 60,048 | 129 (141) | 220 (239) | 3.5 (3.6) | 83 (98) |
|  | **now** | 0 of 60,048 | 86 (104) | **159 (184)** | **2.4 (2.8)** | 91 (126) |
| whale | baseline | 0 of 6,006 | 534 (658) | 1,112 (1,285) | 22.3 (23.9) | 126 (132) |
|  | before | 0 of 6,006 | 477 (564) | 1,159 (1,235) | 21.5 (23.3) | 122 (123) |
|  | `1bb82dc` | 0 of 48,048 | 141 (151) | 366 (390) | 3.5 (3.6) | 175 (182) |
|  | **now** | 0 of 48,048 | 136 (147) | **342 (345)** | **3.4 (3.5)** | 178 (182) |

![The distribution of latency in each run, now and before](older-figures/latency.svg)

Storm's CPU includes the lab's simulated delays. In each of its runs the chain slashed 3 to 20 validators whose committees had more than f Byzantine members, which is beyond the promises.

**With partials recorded**, each exited 0 in one run: storm at `21a2ca4` ([all 37,771 eligible duties](last-check.md), with a stressed p99 of 993 ms), clusters and whale at the same commit (seed 311),
and with keys from a DKG, calm at `3e749cb` (55 MiB) and whale at `01ad695`. With [every duty on](../decisions/duties.md), calm takes 19.6 ms of CPU for each attestation or block.
With the pool's log, calm with a DKG peaked at 161 MiB (`e826a09`, one run, no partials), and at 130 MiB [since that was cut](../decisions/dkg-cost.md#memory) (`4e40286`, one run).
In whale.yaml's DKG the smallest operators now peak at 65 to 70 MiB, where they took 95, and hold 32 to 35 MiB two minutes later (`128e067`, one run).

## The busiest operator

`bench/busiest.sh`: storm's uneven operators with no network delay, for 16 slots of 6 s. The p99 is that of the busiest operator's committees, and each run is held against the healthy one of its seed.
**No attestation went past its first round** in any of the 24 runs, each exited 0, and **none moved the p99 by more than 17%**, for a limit of 25%.

| The busiest operator is | p99, ms: `2a6b20b` on a steady machine | Moved by | p99, ms: `make bench`, while the host was busy | Moved by |
|---|---|---|---|---|
| healthy | 406 (432) | | 1,156 (1,232) | |
| stopped | 438 (442) | +9% (+16%) | 1,119 (1,349) | -4% (+17%) |
| slow | 384 (440) | -5% (+16%) | 837 (931) | -19% (-13%) |
| lying | 423 (472) | -2% (+16%) | 863 (1,015) | -12% (-5%) |

Trust the first series: in the second, the host's other virtual machines tripled the yardstick. An [earlier, shorter series](last-benchmark.md#the-busiest-operator) on a loaded machine broke the limit on one seed.
A Byzantine member that votes and then gives no partial adds 50 ms, which is over 25% on any network whose p99 is under 200 ms. Since `185e963` it can also hold a quick duty until that is 200 ms old.

## The whale

`bench/restart.sh` kills the 30,000-seat operator in mid-epoch, as in a power cut, and starts it in the middle of a slot. On three seeds, the other operators' records show it
**signing again in the very next slot**, for every validator whose committee can answer its catch-up, within 176 MiB. That is just under half of them. The rest sit in committees of four
with the scenario's Byzantine operator, where [the fence](../../docs/safety.md) needs all three answers, so they waited for the next epoch. That was before the epoch plan, and has not been measured again.

A whale that has also made its 30,000 keys in a DKG peaked at 279 MiB in one run. It took up to 360 before its [batches were made smaller](../decisions/dkg.md).

### 200,000 seats

`bin/devnet run scenarios/bench/whale-200k.yaml --keys dealer --no-partials` gives one operator 203,000 seats on two cores, beside a liar. On a virtual machine of 8 cores, at `52b73e1`:

| Seed | Exit | Landed, of 108,016 | p99, ms | The whale's peak, MiB |
|---|---|---|---|---|
| 1712 | 0 | all | 2,155 | 607 |
| 1713 | 0 | all | 2,567 | 611 |
| 1714 | 0 | **99.46%** | 2,838 | 610 |

**Both targets are missed**: 99.9% on every seed, and 600 MiB. Seed 1714 lost its 579 duties in slot 0, which is an epoch's first and follows a start.

An overloaded operator does its blocks first, then its partials, then the signatures that no other collector will make. `bench/overload.sh 8` leaves an operator a ninth of a core for 1,900 duties a slot: every duty landed, where 89% did before.
With a seventeenth, 86% and every proposal landed, and all did again in the next slot.
The garbage collector takes a third of a large operator's CPU. So after a slot in which 64 duties fail, a heap of over 128 MiB **may double** for 64 slots. `GOGC=100` allows that always, and `GOMEMLIMIT` sets a bound of your own. [The journal](../decisions/overload.md) has the runs.

## Real networks and proposals

These ran at `965e418`, on virtual machines of 8 cores. Every run exited 0, and landed every eligible duty. [The journal](real-networks.md) has more runs, and what they do not show.

| Scenario | Seeds | | Target | Measured |
|---|---|---|---|---|
| home: 21 blobs, 20 Mbit/s, 1% loss, NAT | 10 | eligible proposals landed | 99.5% | all 611 |
| the same at 10 Mbit/s | 10 | likewise | | all 611 |
| lossy: 3% loss | 3 | stressed p99, against no loss | 1.15 | 1.00 (1.02), or 616 (627) ms |
| far: committees of 7, two liars, split heads | 3 | eligible duties landed | 99.9% | all 5,952 |
| proposals: f members dead or lying | 8 | landed, and their p99 together | all; 1,000 ms | 1,000 of 1,000; 594 ms |
| the same with a build of 1,100 ms | 3 | likewise | | 375 of 375; 1,497 ms |
| mainnet | 5 | right heads, against a plain client's | 1.00, with an aim of 1.02 | 1.026 together; 1.012 at worst |

Before [blocks had outlines](../decisions/bulk.md), `bench/proposals.sh` gave a p99 of 1,675 ms.
That was a second run. In `make bench` a fault in the script, since mended, started three full-size networks beside it, and [it failed](last-benchmark.md#what-failed-the-proposals).

### Large blocks

Each row is one run of `devnet run --keys dealer --no-partials --seed 8801`, with `scenarios/home.yaml` cut to 16 slots and 160 validators. Two networks shared three cores of a busy virtual machine, so the figures are rough. Every block landed.

| Blocks, after a build of 1,100 ms | p50, ms | Slowest, ms |
|---|---|---|
| 21 blobs, 20 Mbit/s | 1,903 | 2,991 |
| the same under Gloas | 1,873 | 2,243 |
| 6 blobs, 50 Mbit/s, 21 operators, no loss or fault | 1,758 | 2,712 |

## The bottleneck now

**It is the queue for this machine's 32 processors**, since all 600 operators work in the same instant. A calm slot takes 7.5 s of CPU, or 230 ms of every core, and that is most of its p99.
In storm it is 680 ms of every core, spread over waits for the network, which alone explains 610 ms.

A run's p99 is in effect its slowest slot or two, and **slow slots are those in which the host took processors away**. In calm, the 18 slots that lost under half a second of CPU to the host had 98% of their duties done in 171 to 324 ms,
and the other 25 that we watched in 264 to 497. In both runs that missed 400 ms, the worst was the first slot, where the kernel also works about three times as hard as in a quiet one. [The journal](last-benchmark.md) has the figures.

No one thing is left in an operator's CPU. These are its parts in a profile of the present code, in calm on an eighth of the network ([journal](../decisions/an-idle-operator.md#the-distance-that-is-left)):

- **Frames**, some 42 a duty, and the wake-ups that they cause: about 30%, mostly in the kernel. Only fewer would help, and just dropping the COMMIT would [cost stressed duties time](../decisions/wasted-pairings.md#argued-not-built). [`two_steps`](../../docs/architecture.md) saves its hop, and is off in all runs on this page.
- **Curve arithmetic**, about a fifth, with [the signing table](../../SECURITY.md#the-signing-table).
- **Allocating and collecting**, about a tenth.
- **The engine, HTTP and the fsync** share the rest, with no function that stands out.

With every duty on, each attestation also brings a selection proof. Sending that with the vote of the epoch before is the largest gain that is not built.

## More validators on one machine

`bench/sizes.sh`: calm's 600 operators for three slots, one run of each size. The data is in [sizes.csv](older-figures/sizes.csv).

| Validators | Landed | p99, ms | CPU a duty, ms | Largest operator, MiB | The chain's CPU, in cores |
|---|---|---|---|---|---|
| 40,000 | all | 586 | 9.3 | 46 | 0.10 |
| 200,000 | all | 1,302 | 5.7 | 54 | 0.22 |
| 560,000 | all | 2,442 | 4.3 | 71 | 0.49 |
| 680,000 | 99.98% | 2,607 | 4.7 | 77 | 0.63 |
| 740,000 | 99.83% | 3,251 | 4.8 | 80 | 0.63 |

![CPU a duty and latency against the number of validators](older-figures/sizes.svg)

One machine carries **680,000 validators** with 99.9% landed. 740,000 is the edge: it passed [once before](million.md), at 99.93%. CPU a duty does not grow: it falls by a fifth from calm's 6.0 ms.
The limit is the operators' CPU. A slot's 23,125 duties take 111 s of it, and 32 cores have 128 s before the deadline. The chain adds under a tenth.

The present code has not been run this way on 32 cores. [On 8 cores](three-sites.md#one-machine), 150 operators carried 250,000 validators and not 300,000. So we expect **a million at most**, for an aim of 1,500,000.
`bench/sizes.sh 800000 1000000 1200000 1500000` will tell. It needs a quiet machine with some 70 GiB of memory.

## Three sites

Real machines of 4 cores, with storm's round trips and 1% loss supplied by the network, for 16 slots. [The journal](three-sites.md) has the set-up and the commits, and [devnet.md](../../docs/testing.md#several-machines) the commands.

| Scenario | Machines | Keys | Exit | Eligible duties landed | p99, ms | Target |
|---|---|---|---|---|---|---|
| storm, three seeds | 30 | a dealer's | 0 | all 57,855, with all 45 proposals | stressed: 624 (633) | 680: met |
| million.yaml with 100,000 validators, one run | 30 | from a DKG | 0 | all 49,927 | 432 | |
| million.yaml, one run, no partials recorded | 100 | a dealer's | 0 | all 499,104 | 646 | 1,000: met, but **not with keys from a DKG** |

### A DKG on real machines

600 operators made 100,000 validators in 937 s. The pool took 9.5 ms of CPU for each, and sent 10 GB, since every operator gets the whole log. Operators peaked at 169 MiB.
A million would take some 2.6 hours at that rate, and [the log's cost grows faster than that](three-sites.md#why-not-a-million).

## A million validators on real machines

million.yaml at `6a8c9ff`, **with partials recorded**: 150 virtual machines of 4 cores, with 4 single-threaded operators each, and one of 8 cores for the chain.
They were about a millisecond apart, with no delay added, and disks that sync in under a millisecond. Such machines can differ in speed by a factor of two; the unit, about 1.1 ms, is their mean.

| Seed | Exit | Eligible duties landed | p50, ms | p99, ms | Stressed p99, ms | Units a duty | Largest honest operator, MiB | The chain's CPU, in cores |
|---|---|---|---|---|---|---|---|---|
| 1 | 0 | all 498,370 | 404 | 606 | 664 | 4.1 | 74 | 0.64 |
| 2 | 0 | all 498,356 | 402 | 605 | 677 | 4.0 | 74 | 0.64 |
| 3 | 0 | all 498,355 | 410 | 610 | 681 | 4.2 | 74 | 0.71 |

- **Read from outside** the virtual machines, once in each run over about half a minute: the median machine used 7% of its cores, the busiest with operators 9%, and the
  chain's 10 to 12%. The operators' own processes account for 2%. The outside figure also counts the network's tunnels and the hypervisor's work.
- **The largest cost** is the queue for an operator's one core. Its 234 duties of a slot take about 250 ms of CPU, and all fall due in the same instant.
- **The chain is not the bottleneck.** Sampled over three slots, its busiest quarter of a second before a deadline used 4.7 of its 8 cores.
- Of all duties, eligible or not, 99.69% landed. The chain slashed 14, 23 and 20 validators, each with two Byzantine members in a committee of four, which is beyond the promises.

[devnet.md](../../docs/testing.md) has the commands, and [journal/evidence/million.md](million.md) the rest.

## At 10,000 operators, on paper

A duty costs the same however many operators there are, since it touches only its committee. **What breaks first is the link that an operator keeps to everyone it sits with.**
With s seats among N operators, drawn evenly, it has N(1 - e^(-3.8 s/N)) peers. Today that stops at 599.

A link takes about 35 KiB (the same 7,500 seats took 51 MiB with 23 links and 71 with 599), and half a millisecond to make ([journal/decisions/links.md](../decisions/links.md)).

| | Today: 300 seats | A million validators: 450 seats | A whale among them: 30,000 seats |
|---|---|---|---|
| Links | 510 | 1,560 | 10,000 |
| Memory for them, MiB | 17 | 53 | 340 |
| CPU to make them after a restart, s | 0.3 | 0.8 | 5 |
| Time to dial distant peers, 64 in each 100 ms, s | 0.8 | 2.4 | 16 |
| CPU to compare clocks and catch up, at 160 µs a peer, s | 0.1 | 0.25 | 1.6 |
| CPU for a slot's duties, at 1.1 ms each, s | 0.01 | 0.015 | 1 |

1. **A whale's restart.** Dialling alone outlasts a slot, so it could not count on signing from the second. Dialling first the peers of its next duties would help little: one slot's duties
   need some 3,000 of them.
2. **The memory targets**: some 85 MiB for an ordinary operator, against 50, and 470 for the whale, against 300. A home router may refuse 1,560 lasting connections sooner; we have not tried one.
3. **The lab.** Its 7.8 million links would take over 500 GiB, so no one machine could run the scenario.

The cure for all three is to draw committees from fewer operator sets, or from neighbourhoods of some hundreds of operators, which also makes duties cheaper, as clusters.yaml shows.
Failing that, an ordinary operator could dial only for the coming slots: it uses 53 of its 1,560 links in each. DKGs at this size are not part of the estimate.

## Not yet shown

- A `make bench` of the present code.
- The comparison with `59370f2` at full size.
- A `make bench` that exits 0: its one run failed in the proposals, which were then run alone.
- The baseline and `2f254f1` at full length in the same alternation.
- Calm's p99 on a machine whose processors are its own.
- A million validators with keys from a DKG.

## Storm at full size, at 4037640c

`4037640c` and the last release, `943b0e31`, took turns on 32 cores. Each cell has the runs of seeds 9201, 9202 and 9203.

| | `4037640c` | `943b0e31` | Target |
|---|---|---|---|
| stressed p99, ms | 647, 672, 639 | 673, 686, 652 | 520: **missed** |
| p50, ms | 398, 401, 394 | 408, 414, 412 | 220: **missed** |
| CPU a duty, ms | 28.8, 29.9, 28.7 | 37.2, 38.2, 38.4 | 6: **missed** |
| CPU of the whole run, median, s | 2,988 | 2,953 | |
| set-up, s | 40 to 56 | 29 to 30 | |
| largest honest operator, MiB | 102, 135, 103 | 93, 94, 94 | |
| time that the cores waited for their host, s | 25, 72, 24 | 10, 36, 43 | |

All 600 operators work in the same instant, so about 100 ms of the p50 is the queue for the machine's cores.

One trial of `afa23cd0` on seed 9300 gave a stressed p50 and p99 of 362 and 579 ms, at 19.8 ms a duty. Its cores waited 11 s for their host.
