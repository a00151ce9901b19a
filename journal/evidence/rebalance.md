# Planning and rebalancing under load

**2027-01-05 · commit 67cbba1b · missed at full size**

**Result:** The plan was quick enough. **The rebalance has not been shown at full size**, and failed at half of it on 8 cores.

The aim: plan 40,000 validators over 600 operators in three regions in under a minute, and rebalance after 30 operators join, while 99.9% of duties land.

Each row is one run of `scenarios/rebalance.yaml` with the sizes shown, and with the block's times scaled to the slot. Each machine has 8 cores.

| Validators | Operators | Machines | Slot | Plan | DKG | Rebalance | Duties landed |
|---|---|---|---|---|---|---|---|
| 10,000 | 150 + 8 | 1 | 8 s | 1.7 s | 65 s | 2,280 in 51 s | 20,064 of 20,064 |
| 10,000 | 150 + 8 | 1 | 6 s | 0.7 s | 56 s | 2,280 in 46 s | 20,064 of 20,064 |
| 20,000 | 300 + 15 | 1 | 6 s | 2.1 s | 365 s | **2,627 of 4,290 failed** | **21,205 of 23,125** attestations in 37 slots |
| 40,000 | 600 + 30 | 6, and one for the pool | 12 s | 16.9 s | **given up after 14 minutes** | not reached | not reached |

The plan's time covers reading the log, checking links, choosing and saving. In the first two runs each operator ended with 285 or 286 seats, and the audit found nothing slashable.

**Half size.** Operators did not answer the pool within its 15 s. The script then ended the run, so there was no second try and no audit.
The last slot landed 518 of 625 attestations. We did not find out whether those validators had stopped for an unfinished handover, or the machine was only overloaded.

**Full size.** The DKG had reached its last batch. Every host's processors were full, with the network's tunnel as the largest process.
Each host had 310,000 to 470,000 TCP sockets allocated, for some 50,000 in use. We suspect calls that time out and are made again with no back-off, and have not confirmed that.
`make rebalance` itself, on one machine of 32 cores, has not been run.
