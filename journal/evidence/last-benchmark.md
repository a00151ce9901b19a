# The last benchmark

**2027-01-04 · commit 0c9c114 · holds**

**Result:** Storm's stressed p99 was 699 to 733 ms, within its target of 850. Calm's p99 was 381 to 493 ms and misses its target of 400; its slow slots are those in which the host took CPU from the virtual machine.

**Problem.** `make bench` had never run from end to end, we had not shown that a fault of the busiest operator moves the p99 by at most 25%, and nobody knew why one storm run in three had a stressed p99 of 950 ms.

**What was run.** `make bench` once, for 115 minutes, in a fresh clone of `21a2ca4`, then the newest code. Beside it ran only a log of `/proc/stat`, once a second, and a few short scripts that read records.
[older-figures](../evidence/older-figures.md) has the figures. **It failed in one part**, the proposals, through a fault in its own script: see below.

## What makes a slow run slow

The machine is a virtual one, and the kernel counts the time that the host takes from it. We compared each slot's latency with the time taken in the second or two after its block.

| | Slots that lost under 0.5 s of CPU | Their p98, ms | The other slots | Their p98, ms | Correlation of a slot's p50 with the loss, by run |
|---|---|---|---|---|---|
| calm | 18 | 171 to 324 | 25 | 264 to 497 | 0.95 to 0.96 |
| storm | 62 | 517 to 757 | 34 | 567 to 797 | 0.60 to 0.73 |
| the busiest operator | 70 | 201 to 381 | 122 | 268 to 1,349 | 0.94 to 0.99 |

In the worst slot the host took 20 s of CPU, where the slot's work is 8. So calm's p99 was 381, 471 and 493 ms here, and **misses its 400**. It was 382, 388 and 426 on a steadier machine, and we expect a machine with
processors of its own to meet it, but have not had one. This is a correlation: a slot that is slow for another reason would also leave the host more to take.

Storm's stressed p99 was 699, 705 and 733 ms. Two other runs missed 850: one of 950 at `1bb82dc`, whose record is gone, and [one of 993](last-check.md) with partial signatures recorded. In that one, six slots
of 32 were slow as a whole, with a p50 of 723 to 883 ms where about 450 is usual. That looks the same, but we had no log of the host then.

**Next idea.** In two of calm's three runs the first slot was the slowest, with 6 s in the kernel where a quiet slot has 2. Perhaps 600 new processes touch their memory for the first time then. An operator could do that before its first duty.

**Wrong guess.** An earlier series for the busiest operator had a p99 of 1,078 ms with no fault, and we blamed its short slots for putting the catch-up into slot 0. Here slots of 6 s gave 1,156 on a busy host and 406 on a steady one, with no slot 0 to blame.

## The busiest operator

This test stops the operator with the most seats, slows it, or has it lie, and compares each run with a healthy one.
`make bench` runs its 16 slots at 6 s, not 12, to save 20 minutes: a slot's work is over long before. All four series, by how far the p99 moved from the healthy run of the same seed:

| Commit | Machine | Slots | Healthy p99, ms | Worst move | Attestations past their first round |
|---|---|---|---|---|---|
| `1bb82dc` | its own | 5 of 4 s | 1,078 | +15% | 0 |
| `1bb82dc` | shared with other work | 4 of 6 s | 434 | **+94%** | 0 |
| `2a6b20b`, seeds 201 to 203 | its own, steady | 16 of 6 s | 406 | +16% | 0 |
| `21a2ca4` | its own, on a busy host | 16 of 6 s | 1,156 | +17% | 0 |

In the last series, the slots that the host left alone had a median p98 of 248 ms with the operator healthy, and 268, 266 and 270 with it stopped, slow and lying. So the fault itself costs about 8%.

## What failed: the proposals

Eight seeds run side by side, and each wrote its copy of the scenario to the same file. One read it half written and exited 2. Three read it empty, and so ran the default network: 600 operators each.
The other four ran the right scenario and **exited 1**, with 466 of 500 proposals landed. The start of those 1,800 processes had stalled their operators, who took that for a pause, and fenced themselves for the first epoch.
Nothing was slashable. That is the designed answer to a stall, but it shows its price: a machine that stands still for a second can cost its operators the epoch's attestations.

Each seed now has its own copy (`79d7385`). The scenario, the seeds and the limits are unchanged. That part alone was then run once more, on two other machines of 8 cores with four seeds each: **1,000 of 1,000 landed**, p99 1,675 ms.
A reviewer who had not written the fix found it as strict, and found every miss of the failed run in its first epoch. The devnet's own detector of stalls had flagged only one of the four.
