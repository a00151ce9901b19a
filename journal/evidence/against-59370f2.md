# Against 59370f2, at full size

**2027-01-05 · commits 1a490c5 and c526db4**

**Result:** calm.yaml **missed** its target. A duty costs 1.61 times the CPU that it did at `59370f2`, for a target of 0.6. The p99 rose too.
storm.yaml **missed** its target as well. The stressed p99 is 0.95 of what it was, for a target of 0.8. Storm lands more duties than it did, for 0.91 of the CPU.

## How it was run

A fresh 32-core AMD EPYC virtual machine ran nothing else, but shared its host. The two commits took turns, `59370f2` first, with no warm-up.
Each was built by `make build` and judged by its own devnet. The scenarios have their full size and length. The seeds are new, and no run was repeated or left out.

    bin/devnet run scenarios/calm.yaml --out runs/calm --seed 71601 --keys dealer --no-partials

*Waited for the host* is how long the machine's processors waited for the host's during the whole run. *Memory* is the peak of the largest honest operator.
The devnet of `59370f2` does not count possible duties.

## calm.yaml

Every run exited 0, and landed all of its 20,016 duties. All were eligible.

| Commit | Seed | CPU a duty, ms | p50, ms | p99, ms | Memory, MiB | Round timeouts | Set-up, s | Unit, ms | Waited for the host, s |
|---|---|---|---|---|---|---|---|---|---|
| `59370f2` | 71601 | 6.13 | 220 | 319 | 48 | 0 | 21 | 1.31 | 8 |
| `1a490c5` | 71601 | 10.69 | 311 | 678 | 49 | 4 | 28 | 1.31 | 61 |
| `59370f2` | 71602 | 7.84 | 304 | 571 | 46 | 0 | 22 | 1.51 | 102 |
| `1a490c5` | 71602 | 11.40 | 330 | 750 | 54 | 4 | 35 | 1.34 | 127 |
| `59370f2` | 71603 | 6.65 | 251 | 371 | 47 | 0 | 23 | 1.97 | 43 |
| `1a490c5` | 71603 | 9.01 | 246 | 482 | 50 | 0 | 32 | 1.28 | 10 |

| Median (worst) | `1a490c5` | `59370f2` | Ratio of the medians | Ratios by seed |
|---|---|---|---|---|
| CPU a duty, ms | 10.69 (11.40) | 6.65 (7.84) | **1.61, for a target of 0.6: missed** | 1.75, 1.46, 1.36 |
| p50, ms | 311 (330) | 251 (304) | 1.24 | 1.41, 1.09, 0.98 |
| p99, ms | 678 (750) | 371 (571) | 1.83 | 2.13, 1.31, 1.30 |
| Memory, MiB | 50 (54) | 47 (48) | 1.07 | 1.02, 1.17, 1.07 |

The host does not explain the miss. Each commit's quietest run waited about 10 s, and those two cost 9.01 and 6.13 ms: a ratio of 1.47.
The host's own count of CPU agrees. With the set-up and the chain, a run took 1,288 (1,389) s against 815 (853).

The ratio is worse than the 1.27 of [a quarter of the scenario](../decisions/cpu-of-a-duty.md), where an operator has 149 peers and not 510. We took no profile at full size, so the cause is not known.

## storm.yaml

Every run exited 0, and landed every eligible duty of its 40,032 duties. The two devnets differ in which duties they count as eligible.

| Commit | Seed | Eligible, all landed | Possible: landed of owed | All landed | p50, ms | p99, ms | Stressed p99, ms | CPU a duty, ms | Memory, MiB | Unit, ms | Waited for the host, s |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `59370f2` | 74201 | 37,620 | | 38,409 | 572 | 1,027 | 1,061 | 22.54 | 74 | 1.30 | 226 |
| `c526db4` | 74201 | 38,266 | 38,793 of 38,992 | 39,204 | 414 | 1,079 | 1,102 | 19.21 | 81 | 1.76 | 176 |
| `59370f2` | 74202 | 37,909 | | 38,654 | 552 | 1,031 | 1,085 | 21.04 | 72 | 1.90 | 247 |
| `c526db4` | 74202 | 38,520 | 39,054 of 39,124 | 39,445 | 403 | 908 | 946 | 19.09 | 79 | 1.75 | 432 |
| `59370f2` | 74203 | 37,287 | | 38,248 | 491 | 932 | 985 | 20.02 | 70 | 1.28 | 99 |
| `c526db4` | 74203 | 37,980 | 38,799 of 38,799 | 39,270 | 416 | 964 | 1,006 | 19.20 | 79 | 1.29 | 156 |

| Median (worst) | `c526db4` | `59370f2` | Ratio of the medians | Ratios by seed |
|---|---|---|---|---|
| Stressed p99, ms | 1,006 (1,102) | 1,061 (1,085) | **0.95, for a target of 0.8: missed** | 1.04, 0.87, 1.02 |
| p99, ms | 964 (1,079) | 1,027 (1,031) | 0.94 | 1.05, 0.88, 1.03 |
| p50, ms | 414 (416) | 552 (572) | 0.75 | 0.72, 0.73, 0.85 |
| CPU a duty, ms | 19.20 (19.21) | 21.04 (22.54) | 0.91 | 0.85, 0.91, 0.96 |
| Memory, MiB | 79 (81) | 72 (74) | 1.10 | 1.10, 1.10, 1.14 |

**The stressed p99 shows no gain.** Its median lies inside the old commit's range, and two seeds of three were slower.
It also misses the other way to meet the target: 636 ms, which is 5% over the 606 ms that the network alone costs. Every run of both commits is over the standing target of 850 ms.
The host was busy throughout, so these times say little about a quiet machine.

**No fewer possible duties landed.** On each seed, the possible duties that `c526db4` landed outnumber all the duties that `59370f2` landed.

Part of the gain in CPU is the lab's, whose operators now [slow Go's monitor thread](../decisions/cpu-of-a-duty.md) as real ones do. The host's count for a whole run did not fall: 1,787 (1,792) s against 1,676 (1,990).
The busiest operator lies in this scenario. It peaked at 105 (106) MiB, against 90 (92).

## Not run

- `bench/sizes.sh`, for the most validators that one such machine carries. The aim is 1,500,000, and the last figure is 680,000. Neither is shown for these commits.
- clusters.yaml and calm-all-duties.yaml at full size, and `make bench`.
- Any commit after `c526db4`.
