# Real networks, and the runs after the new rounds

**2027-01-05 · commit 965e418 · holds, with the limits at the end**

**Result:** Every eligible duty landed on thin uplinks, with lost packets, on far links, behind NAT and through an upgrade. Nothing was slashable.
Seven seeds of the simulation failed, and all are mended.

The scenarios ran as real processes, on virtual machines of 8 cores whose speeds differ. Up to five runs shared a machine, but each run in the table of `lossy.yaml` had its own.
Keys came from a dealer, and TCP used BBR, unless a row says otherwise. A figure is the median over the seeds, with the worst in brackets. Every run exited 0.

## Home operators

`home.yaml` has 21 blobs in each block, a build of 1,100 ms, 1% loss, and a third of its operators behind NAT. A proposal's time counts from the slot's start, and so includes the build.

| Uplinks | Seeds | Eligible duties | Eligible proposals | p99 of all duties, ms | p99 of proposals, ms |
|---|---|---|---|---|---|
| 20 Mbit/s | 1 to 10 | all 26,677 | all 611 | 1,596 (1,653) | 1,798 (3,324) |
| 10 Mbit/s | 1 to 10 | all 26,677 | all 611 | 1,568 (1,613) | 1,760 (1,802) |
| 20 Mbit/s, keys from a DKG, partials recorded, at 92710f9 | 11 to 13 | all 8,029 | all 185 | 1,565 (1,575) | 1,799 (1,812) |
| 20 Mbit/s, CUBIC, partials recorded, shortly before b4e8d15 | 1 to 3 | all 7,980 | all 178 | 1,597 (1,603) | 1,809 (1,817) |

A run has about 61 proposals, so their p99 is its slowest. We did not trace the one of 3,324 ms, on seed 10.

## Lost packets

`lossy.yaml`, and then the same seed with no loss on the same machine, as `bench/loss.sh` runs them. The limit of the ratio is 1.15.

| Seed | Stressed p99 with 3% loss, ms | With none | Ratio | Slowest proposal with loss, ms | With none |
|---|---|---|---|---|---|
| 1 | 616 | 614 | 1.00 | 886 | 777 |
| 2 | 614 | 615 | 1.00 | 1,078 | 975 |
| 3 | 627 | 616 | 1.02 | 924 | 764 |

All 23,075 eligible duties landed in both series. Seed 4, with keys from a DKG and partials recorded, landed all 7,676, with a stressed p99 of 616 ms (92710f9).
With CUBIC, as most Linux machines have it, seeds 1 and 2 landed all too, with 617 and 615 ms. But their slowest proposals took 1,620 and 1,527 ms.

## Far committees

`far.yaml` landed all 5,952 eligible duties on seeds 1 to 3, with partials recorded. The p99 was 1,545 (1,637) ms. It named 4,026 right heads, where a plain client would have named 3,181.
Seed 4, with keys from a DKG, landed all 1,984 (92710f9).

## Proposals

`scenarios/bench/proposals.yaml` has close to f faulty members in each committee.

| Build time | Seeds | Landed | p50, ms | p99, ms | Slowest, ms | Round timeouts on seeds 1, 2 and 3 |
|---|---|---|---|---|---|---|
| none | 1 to 8 | 1,000 of 1,000 | 363 | 594 | 2,594 | 96, 158, 157 |
| 1,100 ms | 1 to 3 | 375 of 375 | 1,415 | 1,497 | 1,676 | 100, 160, 154 |

The faulty leaders cause timeouts in both rows, and the build adds none that we can tell apart. `TestNoRoundIsLostToTheBuild` shows the same with nobody faulty.

## NAT and an upgrade

These ran on a shared machine of 32 cores.

- **`go test ./e2e/ -run HomeRouters`** passed three times of three, with fresh keys each time. Four operators behind the kernel's own NAT were created, signed, lost a member and a relay, were refreshed and exited.
  Two members that moved at once were linked again 304 (310) ms after their start. A slot there is 2 s.
- **`go test ./e2e/ -run ARollingUpgrade -upgrade-seed N`**, on seeds 1 to 3, landed all 1,066 eligible attestations and proposals each time, and every eligible duty of the other kinds.
  A next release that does not speak to this one landed 850. At first the test's next release did not compile, for want of an import, which we added.

## Heads and stops

| Run | Result |
|---|---|
| `mainnet.yaml`, seeds 1 to 5, with partials | All 95,822 eligible duties landed. 93,569 right heads against a plain client's 91,191, or **1.026 times**; by seed, 1.024 (1.012) |
| each of `scenarios/found`, seeds 1 to 3 | All eligible duties landed. `first-block-orphaned.yaml` landed all of slot 5 |
| `make stops` | 896 of 896 |
| `make virtual-scenarios`, at 7594df4 | 81 passed, and 7 skip in virtual time |

## The simulation

| Commit | Seeds | Failed |
|---|---|---|
| 965e418 | 7,717 new ones of every range, in 160 minutes of one core | 7068870782 |
| 92710f9 | 8,535 new ones of every range, in 160 minutes; and 2,199 of the range without finality | 9867771805, 8867771896, 7400001370 |
| the same | `make seeds` | 8000000026 |
| b4e8d15 | 7,578 new ones of every range, in 145 minutes; 1,358 of the range without finality; and `make seeds` | 7001422801 |
| 1fae3ef | `make seeds`, which is 1,100 seeds | none |

Each soak found a seed that the one before had not. So expect more rare ones.

| Seed | What happened | The fix |
|---|---|---|
| 6311000555 | Every node named a source that had fallen, and the members planned with it | [Such a plan waits](../decisions/epoch-plan.md) for the validator's slot |
| 7068870782, 7400001370 | That fix was too wide. The earlier plan was the wrong one, and members restarted while the next plan waited | A source that we last signed, or that f + 1 others have planned with, does not wait |
| 8000000026 | Three clocks were put right 17 ms before that would cost an epoch, and two members looked too late | [Look closely](../decisions/date-header.md#what-failed) after a node's clock has jumped |
| 8867771896 | A snapshot of 1.3 s went unnoticed, against the promise in safety.md | [The check lasts](../decisions/date-header.md#what-failed) until the node has reached the slot |
| 9867771805 | Under Gloas, a reorg gave a proposal to another validator of the committee. That validator was handed the first one's preferences, and the guard refused them | The instance of a preparation names its validator |
| 7001422801 | After two empty epochs, the first head that two restarted members heard was a reorg. They kept their lists of attesters | The first head since a start may be a reorg |

Seed 8867771896 took another course after an unrelated fix, so a test in `core/recovery` now tries each millisecond of that moment. The scenarios above ran before the last of these fixes.

## What this does not show

- **A liar can still cost more than a dead member.** One that casts a first vote uses up the round that it leads ([far rounds](../decisions/far-rounds.md#what-each-liar-costs-now)). One that stalls a bulk costs up to 2 s, until it is caught in a lie.
- **A leader that crashes just after its go-ahead loses its block** ([bulk](../decisions/bulk.md#when-to-vote)).
- The lab's losses are independent, its queues are short, and nothing limits a downlink.
