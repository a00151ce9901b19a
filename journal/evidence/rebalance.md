# Planning and rebalancing under load

**2027-01-05 · commit fdc3236b · holds at full size, in one run; fails with 39 operators on each core**

The aim: plan 40,000 validators over 600 operators in three regions in under a minute, and rebalance after 30 operators join, while 99.9% of duties land.

## Full size

`scenarios/rebalance.yaml` ran unchanged, with `bench/rebalance.sh steer`, on 37 virtual machines. 35 had 3 cores and 18 operators each. The chain had 4 cores, and the pool 8.
The scenario added the regions' delays to the operators' frames. The pool's own connections had none.

| | |
|---|---|
| Plan | 9.0 s for the first 40,000; 3 s for 40,000 more, under load |
| DKG | 252 s |
| Rebalance | 8,580 validators in 132 s, in batches of 759, 1,284, 3,135 and 3,402. None failed |
| Seats afterwards | 286 or 287 for each of the 630. The new members worked for the whole second epoch |
| Duties | **80,064 of 80,064**, with a p99 of 489 ms and at most 776 ms. The audit found nothing |

The batches have been [counted differently](../decisions/pace.md) since, and now begin with 512. We did not repeat this run after that.
`make rebalance` itself, on one machine of 32 cores, has not been run.

## The other runs

Each row is one run of the scenario with the sizes shown, and with the block's times scaled to the slot. Each machine has 8 cores.

| Commit | Validators | Operators | Machines | Slot | Plan | DKG | Rebalance | Duties landed |
|---|---|---|---|---|---|---|---|---|
| 67cbba1b | 10,000 | 150 + 8 | 1 | 8 s | 1.7 s | 65 s | 2,280 in 51 s | 20,064 of 20,064 |
| 67cbba1b | 10,000 | 150 + 8 | 1 | 6 s | 0.7 s | 56 s | 2,280 in 46 s | 20,064 of 20,064 |
| 67cbba1b | 20,000 | 300 + 15 | 1 | 6 s | 2.1 s | 365 s | **2,627 of 4,290 failed** | **21,205 of 23,125** attestations in 37 slots |
| 67cbba1b | 40,000 | 600 + 30 | 6, and one for the pool | 12 s | 16.9 s | **given up after 14 minutes** | not reached | not reached |
| 1a490c57 | 20,000 | 300 + 15 | 1 | 6 s | 3.4 s | 276 s | **4,168 of 4,290 failed** | **35,873 of 40,064** |
| 1a490c57 | 20,000 | 300 + 15 | 1 | 6 s | | 337 s | **3,738 of 4,290 failed** | a fifth lost from slot 32; ended before the audit |
| fdc3236b | 20,000 | 300 + 15 | 1 | 6 s | 3.1 s | 358 s | 4,290 in 334 s | **38,842 of 40,064** |

The plan's time covers reading the log, checking links, choosing and saving.

**Before the pace,** the misses at half size were validators that unfinished handovers had stopped. [The decision](../decisions/pace.md) has the story.

**With the pace,** every move was made, and the last eight slots landed every duty. But the machine was overloaded now and then, and the audit's verdict is that a promise broke.
Half of the misses came in slots 5 to 11, while the mandates spread and before any resharing. We suspect the pool's log, which does not wait for a slot's attestations.
Those slots lost nothing in the first run of 1a490c57, on another machine. We did not find out whether the machine or the code made that difference.

Both audits also report unsafe releases: 8 before, and 286 after. Each one listed is a partial that reached a peer over a second after the deadline. Nothing was slashable.
The record does not say whether the sender or the receiver was the one that had stalled.

**The six hosts** had 310,000 to 470,000 TCP sockets allocated each, and their tunnels' processors were full. [Redials](../decisions/redials.md) have a window since. We did not repeat that run on six hosts.
