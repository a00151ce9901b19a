# How the designs were compared

**2027-01-04 · commit 976e338 · holds, except that [last-benchmark](last-benchmark.md) has later figures against the targets**

**Result:** Five design changes, each measured against its rival, took storm's stressed p99 from 1,790 to 752 ms, and a calm duty's CPU from 28.7 to 6.8 ms.

**Problem.** At the [baseline](../decisions/main-job.md), a stressed duty of storm.yaml waited 1.8 s at the 99th percentile, where the network explains 0.6, and a calm
duty cost 28 ms of CPU. Counting a duty's work showed the causes: a round lost to each faulty leader, a pairing at every member, and some 35 votes signed or checked.

**Method.** `8e8e4e3` holds the chosen design and, behind switches, each losing design; `7b3e142` removes those. Each losing design differs from the chosen design in one thing.
The scenarios kept their size and their events, but ran 4 slots of 5 s (storm 6) with no partial signatures recorded, so that every design could run three times. The runs
alternated with runs of the commit before this work, on seeds 1, 2 and 3, on a 32-core AMD EPYC virtual machine that ran nothing else. One signature check took 1.3 ms there (1.8 in two readings of twelve).
Every run was audited. Tables give the median and the range; "missed" is the sum of eligible duties over the three runs.

| Scenario | Design | p50, ms | p99, ms (stressed, where there are faults) | CPU a duty, ms | Missed |
|---|---|---|---|---|---|
| calm | before (`2f254f1`) | 675 (656–936) | 1,107 (1,092–1,903) | 28.7 (28.1–33.9) | 0 |
|  | **after** (`8e8e4e3`) | 238 (212–350) | 358 (301–467) | 6.8 (6.5–8.8) | 0 |
| storm | before (`2f254f1`) | 805 (731–849) | 1,790 (1,678–2,002) | 37.9 (37.2–39.0) | 3 |
|  | **after** (`8e8e4e3`) | 449 (432–457) | 752 (734–828) | 18.0 (17.6–19.7) | 0 |
| clusters | before (`2f254f1`) | 486 (435–494) | 1,302 (1,297–1,356) | 24.9 (24.2–27.2) | 0 |
|  | **after** (`8e8e4e3`) | 177 (172–190) | 306 (293–364) | 4.8 (4.7–4.8) | 0 |
| whale | before (`2f254f1`) | 474 (434–478) | 1,047 (1,025–1,135) | 21.0 (20.4–21.1) | 0 |
|  | **after** (`8e8e4e3`) | 245 (220–254) | 769 (658–943) | 5.0 (4.8–5.2) | 0 |

The five choices: [first-round.md](../decisions/first-round.md), [votes.md](../decisions/votes.md), [collectors.md](../decisions/collectors.md), [checking-partials.md](../decisions/checking-partials.md),
[slashing-store.md](../decisions/slashing-store.md). Settings of the process: [cost-of-a-message.md](../decisions/cost-of-a-message.md).

**Against the targets**, as far as short runs can say: storm's stressed p99 (850 ms) is met. Calm's 5.5 units and 400 ms are met in the median, at 5.3 and 358, but not in the worst run.
Clusters, at 3.7 units for 2.5, and whale, at 769 ms for 600, were **missed** then. [A table for signing](../decisions/signing-from-a-table.md), [a cheaper one](../decisions/a-cheaper-table.md) and
[fewer wasted pairings](../decisions/wasted-pairings.md) came next, and [older-figures](../evidence/older-figures.md) has the full-length runs.

**How far to trust it.**

- Runs of one design differ by up to a third in CPU. A gap smaller than the ranges is no finding.
- Short runs have less idle time than real ones and fewer recovering operators, and storm's faults fall earlier in the slot. These are figures for choosing, not for the targets.
- The designs ran in a fixed order, the chosen one first.
- Storm's CPU includes the lab's simulated delays, and its operators run without timer slack.
- Memory rose: the largest calm operator has 43 to 46 MiB, from 36 to 38.
- Since then each collector sends its partial to one more member ([collectors.md](../decisions/collectors.md)): about 5% more frames, not measured.

**Wrong guess.** We took the signature check for a steady unit of CPU. On a shared machine it ranged from 1.0 to 1.6 ms within an hour, and a slow check makes
a result in units look better than it is. So these tables are in milliseconds.
