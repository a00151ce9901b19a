# The last runs on the third edition, the new rule 5 and the pool's log

**2027-01-05 · commit e424b27 · holds, with the misses below**

**Result:** Nothing was slashable within the stated assumptions. We earn at least what a plain client earns. Two figures are missed: storm's CPU, and one seed of churn. One seed of the simulation misses a duty, and the pool's log has open findings.

Most runs were on fresh virtual machines of 2, 4 or 8 cores, whose speeds differ. Each row names its commit.
After `68cb925`, only the pool's commands, tests and documents changed. After `b4d950c`, only two tests and documents changed.

## Tests on two cores, with an empty build cache

| Commit | Command | Passed | Minutes |
|---|---|---|---|
| `2209362` | `make test` | 4 of 4 | 5.5 to 6.4 |
| `2209362` | `make scenarios` | **0 of 2**: two tests of a wrong clock failed, until `3ef2e2d` mended the new clock | 25, 26 |
| `7240ec8` | `make test`, in the middle of the work on the log | **0 of 2** whose results we read | 6.8 to 7.9 |
| `d3ff5ef` | `make test` | 4 of 4 | 6.0 to **8.4** |
| `b4886e1` | `make test` | 4 of 4 | 5.5 to 6.7 |
| `76e54db` | `make test`, on 16 fresh machines | 16 of 16 | 5.2 to 7.6 |
| `76e54db` | `make scenarios`, on 4 fresh machines | 4 of 4 | 27 to 29 |
| `b4d950c` | `make test`, on the same 16 machines | **15 of 16** | 5.2 to 6.8 |
| `e424b27` | `make test`, on the same 16 machines | 16 of 16 | 5.3 to 6.3 |

Those machines lack Chromium and promtool, so the tests that need them skipped. `.ci/run` runs them.

The one failure at `b4d950c` was the test's. It wanted a sync contribution in one slot, and fresh keys selected no contributor in 7 of 150 runs. With five times the positions, 84 of 84 runs passed.
An independent reader accepted the change, and noted that the test should want every selected contribution, and not just one.

Seven whole operators in virtual time, at `76e54db`: `make day` landed 4,500 of 4,500 duties. The short run passed 50 of 50 times on two cores, beside four busy loops.

## Rewards and heads, at `68cb925`

| Run | Result |
|---|---|
| Prysm, lags of 0, 300, 300 and 300 ms | 1.0000 of a plain client's reward; 16 of 16 blocks |
| Prysm, lags of 0, 200, 400 and 600 ms | 1.0000; 16 of 16 blocks |
| Prysm, each lag drawn from 0 to 1,100 ms | 1.0610; 32 of 32 blocks |
| In all three, the plain client on a member's node | 1.0000 of the other plain client's |
| Prysm, with kills, an old disk and the Teku proxy | 336 of 336 attestations; 108 of 108 blocks |
| mainnet.yaml, seeds 1 to 5 | exit 0; all 95,822 eligible duties; 93,502 right heads against 91,191, or 1.025 times |
| storm.yaml, at `a2c034e` | stressed p99 1.03 times that of `cfc4093`; **CPU 1.15 times, for a limit of 1.10** ([why](storm-after-the-third-edition.md)) |

At `76e54db` the three ratios were 1.0000, 1.0000 and 1.0463, with every block. The run with kills lost one block of 128 there, which we did not trace.
[beside-a-plain-client.md](beside-a-plain-client.md) describes the runs on Prysm. `make stops` passed at `b4d950c`.

## Nodes, clocks and finality

| Commit | Run | Result |
|---|---|---|
| `68cb925` | churn.yaml, seeds 1 to 3 | exit 0; 99.39, **98.19** and 99.09% of possible duties, where `cfc4093` had 99.39, 98.70 and 99.09 |
| `68cb925` | clocks-apart-empty-slots-and-dead.yaml, seeds 1 to 3 | 1,944 of 1,944 each |
| `b4d950c` | the four scenarios in `scenarios/found` | exit 0 |
| `76e54db` | 8,100 seeds from 7,000,000,000 | 5,538,856 duties, no failure. 75% had consensus on, and 28% had to land |
| `b4d950c` | the same 8,100 seeds | nothing slashable, but **seed 7000005288 misses one duty** |
| `68cb925` | `make soak SOAK=20m`, on 8 cores | exit 0: 8,854 seeds, 2,369,741 duties |
| `68cb925` | `make wrong-fields` | 32,525 cases, no failure |

**Churn's seed 2.** One member restarts 720 ms before the edge of the epoch in which finality stops. Its start is now placed after that edge, so its committees with a dead member stay fenced: 72 duties.
A start now always assumes that an earlier image allowed the largest skew, which closed a way to a second block. On churn's short slots that adds 125 ms, and with the default skew nothing.
We worked that cause out from the logs, and did not test it. We kept the safer rule. A skew that is pinned with the chain spec would give the 125 ms back.

**The soak is not clean at every try.** Earlier soaks of 20 minutes at `3ef2e2d` failed 3 of 26,244 seeds, and one at `76e54db` stopped after 2,439. Nothing was slashable. Each failure was traced:

| Seeds | Cause | Mended in |
|---|---|---|
| 6405517529 | three heads in an epoch's first slot | the engine |
| 8000000420 | a snapshot slept through its clock's correction | the clock |
| 2233439229, 2362298537 | three Byzantine successors signed alone, and the judge blamed the former members | the judge |
| 3734772404, 8362298735 | a silent node kept the veto that it had from a shared wrong clock, as the rules say | the judge |
| 8462882762 | three unnoticed snapshots signed bait after the deadline | the judge |

Independent readers checked each change to the judge, and found two of our excuses too wide. We narrowed both. So expect a new rare seed in about one soak of two.

**Seed 7000005288 still failed then.** In an epoch's first slot, two members of seven are misled, so all five others must agree. Three have the block, and two lack it.
The third got it too late to vote in round 1, so the reports prove neither head. The leaders are then the two that lack the block and the two misled ones, at a second a round, and the deadline comes.
It passes since [nobody leaves the first round without a vote](../decisions/split-heads.md#nobody-leaves-the-first-round-without-a-vote).

## The pool's log

| Commit | Run | Result |
|---|---|---|
| `b4d950c` | `make histories` | 10,000 histories, no failure, with the [excused cases](pool-histories.md) |
| `76e54db` | `make key-faults` | **failed**: beside three liars, `pool replace` went on retrying until the scenario had ended |
| `b4d950c` | `make key-faults` | exit 0. A command now stops retrying a batch in which no job finishes, which halved its time |
| `e826a09` | calm.yaml with keys from a DKG | exit 0; 20,016 of 20,016. The keys took 590 s on a shared machine, and an operator peaked at **161 MiB**, where it had 55 |

Still open:

- After a takeover that drops entries, a few validators stay stopped, though they have a threshold of live shares ([histories](pool-histories.md)).
- Retiring an operator does not close an open mandate that names it ([models](pool-models.md)).
- Dealing shares again can displace an open `replace`. The status says so, and a person runs the command again ([the third check](third-check.md)).
- A flood at every operator can hide a waiting mandate, and hold up a takeover ([review](pool-log-review.md)).
- The audit knew only a validator's first and last generation, and its first fee recipient. [It now knows all](generations-and-policies.md).
