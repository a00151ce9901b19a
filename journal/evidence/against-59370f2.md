# Against 59370f2, at full size

**2027-01-05 · commit 1a490c5**

**Result:** calm.yaml **missed** its target. A duty costs 1.61 times the CPU that it did at `59370f2`, for a target of 0.6. The p99 rose too.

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
