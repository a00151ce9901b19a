# What the first fixes cost in the storm

**2027-01-05 · commit 0b7ddcc1 · holds with an exception**

**Result:** Every eligible duty still landed, and nothing was slashable. A duty took 1.13 times the processor, and an honest operator 4 MiB more at most.
One seed missed 72 possible duties where `c99aaf23` missed 12. That is not traced.

`devnet run scenarios/storm.yaml --keys dealer --no-partials` ran at full size, at `c99aaf23` and at `0b7ddcc1` in turn, on a machine that ran nothing else. These are all six runs, and each exited 0.
The keys came from a dealer, so no pool's log and no [clearing](../bugs/S1.md) took part.

| Seed | Build | Possible duties missed | p99, ms | Stressed p99, ms | Processor a duty, ms | Largest honest operator, MiB | The host made us wait, s |
|---|---|---|---|---|---|---|---|
| 81301 | `c99aaf23` | 12 of 39,083 | 638 | 679 | 17.10 | 81 | 53 |
| | `0b7ddcc1` | 72 | 949 | 973 | 20.64 | 85 | 134 |
| 81302 | `c99aaf23` | 0 | 713 | 749 | 18.28 | 82 | 82 |
| | `0b7ddcc1` | 0 | 707 | 746 | 19.35 | 84 | 87 |
| 81303 | `c99aaf23` | 0 | 1,148 | 1,179 | 18.73 | 81 | 95 |
| | `0b7ddcc1` | 0 | 1,599 | 1,646 | 23.26 | 86 | 567 |

The host was busier during two of the later build's runs. In the one pair on an equally quiet host, the processor's ratio was 1.06, and the p99 the same.
The later build's liars told 15 to 27% fewer lies, which is not traced either.

The later fixes cost more: see [the cost at the end](cost-at-the-end.md).
