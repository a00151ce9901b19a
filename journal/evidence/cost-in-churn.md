# What the clearing costs in churn

**2027-01-05 · commit c06a5065 · holds with an exception**

**Result:** On three seeds, no fewer possible duties landed than at `c99aaf23`, and nothing was slashable on the chain. Seed 2 misses the promise of 99% with both builds.
A duty took 1.12 to 1.29 times the processor.

`devnet run scenarios/churn.yaml --no-partials --seed N` ran at full size, with each build in turn, on 32 cores that ran nothing else. These are all six runs, and each exited 0.
The keys came from a DKG, so each restart went through [the clearing](../bugs/S1.md).

| Seed | Build | Possible duties landed | Eligible proposals | Their p99, ms | Processor a duty, ms | Largest honest operator, MiB |
|---|---|---|---|---|---|---|
| 1 | `c99aaf23` | 14,076 of 14,162 (99.39%) | all 112 | 532 | 18.0 | 77 |
| | `c06a5065` | 14,076 (99.39%) | all 112 | 436 | 23.3 | 83 |
| 2 | `c99aaf23` | 13,820 of 14,074 (98.19%) | all 109 | 543 | 21.6 | 81 |
| | `c06a5065` | 13,836 (**98.30%**) | all 109 | 578 | 24.2 | 82 |
| 3 | `c99aaf23` | 14,084 of 14,213 (99.09%) | all 110 | 553 | 19.5 | 83 |
| | `c06a5065` | 14,084 (99.09%) | all 110 | 550 | 22.9 | 84 |

Every eligible duty landed. The audit excuses all of seed 2's misses. They were not traced here: earlier checks put such misses down to recoveries ([M14](../bugs/M14.md)).
No partials were recorded, so only what reached the chain was judged.
