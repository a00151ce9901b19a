# What the fixes cost at the end

**2027-01-06 · commits b9439d7c, 7579cfa2 and eb634929 · holds with exceptions**

**Result:** On thin, lossy and far links every eligible duty landed, and nothing was slashable on the chain. Against `c99aaf23`:

- In the storm, a duty takes about 1.6 times the processor at `b9439d7c`, and 2.2 times in the one pair at `eb634929`. One run of it exited 1, on a machine whose clock was stepped.
- In `home.yaml`, a block lands after 3.0 s in place of 1.5 s, which is after the attesters' wait. A duty takes 1.3 to 1.6 times the processor.
- In `lossy.yaml`, 157 possible duties were missed in place of 62. That is not traced.

All keys came from a dealer, so no [clearing](../bugs/S1.md) took part: [churn](cost-in-churn.md) has its cost. No partials were recorded, so only what reached the chain was judged.

## Thin, lossy and far links

`devnet run scenarios/NAME.yaml --keys dealer --no-partials --seed N` ran at full size, at `c99aaf23` and at `7579cfa2` in turn.
The three scenarios ran side by side on 32 cores that ran nothing else, and used under three of them on average. These are all 18 runs. Each exited 0, and none said that the machine had disturbed it.

| Scenario | Seed | Build | Possible duties landed | Proposals landed, of 64 | Eligible proposals | Their p50, ms | Their p99, ms | Processor a duty, ms | Largest honest operator, MiB |
|---|---|---|---|---|---|---|---|---|---|
| `home.yaml` | 81401 | `c99aaf23` | all 2,675 | 63 | all 63 | 1,529 | 1,917 | 43.1 | 49 |
| | | `7579cfa2` | all | 63 | all 63 | **3,051** | 3,318 | 56.9 | 70 |
| | 81402 | `c99aaf23` | all 2,681 | 63 | all 63 | 1,553 | 1,835 | 34.9 | 48 |
| | | `7579cfa2` | all | 63 | all 63 | **2,993** | 3,337 | 53.3 | 72 |
| | 81403 | `c99aaf23` | all 2,677 | 61 | all 61 | 1,550 | 1,804 | 33.9 | 48 |
| | | `7579cfa2` | all | 61 | all 61 | **2,993** | 3,241 | 53.6 | 73 |
| `lossy.yaml` | 81401 | `c99aaf23` | 7,837 of 7,866 (99.63%) | 62 | all 60 | 444 | 1,063 | 22.0 | 40 |
| | | `7579cfa2` | 7,825 (99.47%) | 62 | all 60 | 433 | 1,230 | 23.0 | 43 |
| | 81402 | `c99aaf23` | 7,883 of 7,907 (99.69%) | 62 | all 58 | 410 | 1,210 | 18.3 | 40 |
| | | `7579cfa2` | 7,835 (**99.08%**) | 63 | all 58 | 410 | 891 | 21.0 | 43 |
| | 81403 | `c99aaf23` | 7,894 of 7,903 (99.88%) | 63 | all 62 | 414 | 1,190 | 17.4 | 40 |
| | | `7579cfa2` | 7,859 (99.44%) | 63 | all 62 | 411 | 1,054 | 20.5 | 42 |
| `far.yaml` | 81401 | `c99aaf23` | all 1,984 | 64 | all 64 | 573 | 1,181 | 53.5 | 53 |
| | | `7579cfa2` | all | 64 | all 64 | 564 | 849 | 47.2 | 57 |
| | 81402 | `c99aaf23` | all 1,984 | 64 | all 64 | 561 | 862 | 50.1 | 52 |
| | | `7579cfa2` | all | 64 | all 64 | 567 | 864 | 50.1 | 56 |
| | 81403 | `c99aaf23` | all 1,984 | 64 | all 64 | 566 | 1,026 | 43.7 | 53 |
| | | `7579cfa2` | all | 64 | all 64 | 567 | 1,359 | 46.7 | 57 |

A run has at most 64 proposals, so their p99 is its slowest. The host was busy during seed 81401: the cores waited for it for 778 s and 300 s, against 7 to 16 s in the other runs. So that seed's processor times compare badly.

**`home.yaml`** shows the cost that [M4](../bugs/M4.md) records. In no slot did a block come before the wait's end, so the audit judged no head. At `c99aaf23` it judged about 2,550 votes a run, and all were right.
A real chain may orphan such blocks, and this chain never does. The operators also sent 1.5 to 1.6 times the packets.

**`lossy.yaml`** lost more possible duties on each seed: 41, 72 and 44, against 29, 24 and 9. The audit excuses all of them, and the promise of 99% held, on one seed narrowly.
One run of another seed had gone the other way ([M4](../bugs/M4.md)).

## The storm

`devnet run scenarios/storm.yaml --keys dealer --no-partials` ran at full size, at `c99aaf23` and at `b9439d7c`. At `0b7ddcc1` the processor's ratio had been [1.13](cost-of-the-fixes.md).

| Seed | Build | Exit | Duties landed | p99, ms | Processor a duty, ms | Largest honest operator, MiB |
|---|---|---|---|---|---|---|
| 81301 | `c99aaf23` | 0 | all eligible | 582 | 16.6 | 82 |
| | `b9439d7c` | 0 | all eligible | 611 | 26.9 | 89 |
| 81302 | `c99aaf23` | 0 | | 630 | 17.6 | |
| | `b9439d7c` | **1** | **32,073 of 38,229 eligible** | | | |
| | its one repeat, on another machine | 0 | all 38,845 possible | 650 | 28.9 | |
| 81303 | `c99aaf23` | 0 | all eligible | 625 | 16.5 | 83 |
| | `b9439d7c` | 0 | all eligible | 714 | 25.6 | 87 |
| 81501 | `c99aaf23` | 0 | all eligible; 38,454 of 38,462 possible | 2,081 | 22.3 | 81 |
| | `eb634929` | 0 | the same | 1,957 | **49.5** | 95 |

During the run that exited 1, the machine's clock was stepped by 36 s. An empty cell is a figure that is not at hand.
The host was busy during seed 81501: the cores waited for it for 469 s and 1,204 s. So that pair cannot tell the host's part from that of the last fixes, such as [W111](../bugs/W111.md).
No validator was slashable within the promises. The chain slashed 21 and 25, which the audit puts down to over f Byzantine members.

## Where the processor's time went

A storm of 30 operators, 2,000 validators and 12 slots had one operator under each fault, and a fifth with late blocks. The builds of a row ran side by side, on three cores of a busy machine. These are all 19 runs, and the promises held in each.
Two builds had a fix switched off, for this measurement alone. The figures are the processor's time for a duty, in ms.

| Seed | `c99aaf23` | `b9439d7c` | The same, without M36's naps | And without W39's asks | `7579cfa2` |
|---|---|---|---|---|---|
| 81301, under `perf record` | 15.8 | 21.3 | | | 21.6 |
| 81302 | 13.6 | 18.5 | 16.2 | | 18.9 |
| 81303 | 13.5 | 18.4 | 16.7 | | 18.7 |
| 81302 | 14.7 | 19.6 | 17.8 | 16.6 | |
| 81303 | 14.9 | 19.3 | 16.7 | 16.6 | |

- **[M36](../bugs/M36.md)** has about 2.1 ms of a rise of 4.8 ms. Each operator wakes four times a second to read its clocks. That is some 24 wake-ups for each duty of the storm.
- **[W39](../bugs/W39.md)**, which asks absent peers whether they hear us, has 0.1 to 1.2 ms. That is about as much as the noise.
- The rest is not traced to a fix. In the profile, Go's scheduler and its monitor thread have two thirds of the whole rise, and datagrams an eighth. The engine and BLS have hardly changed.

The profile shows no busy loop. Both fixes came after `0b7ddcc1`. The small storm's ratio is only 1.3 to 1.4, so it leaves half of the full storm's rise unexplained.
