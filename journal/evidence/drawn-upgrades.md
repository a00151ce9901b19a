# Drawn upgrades from v0.2.0

**2027-01-09 · commit 5ff7e99a · holds, but for one open case**

**Result:** In 600 new seeds no halted key voted, and no two committees voted for one key outside [S515](../bugs/S515.md). Earlier seeds had found two bugs and one false message. We did not reach 10,000 seeds.

`make upgrade-histories` runs eight whole operators from v0.2.0's folders, in virtual time. It draws a move, outages of machines and of each kind of node, restores, forks, takeovers, true vouches and the migration.
Each operator has a beacon node of its own, which notes the votes that it publishes. A seed takes about three CPU-seconds.

| Code | Seeds | Failed | A fresh image ([S515](../bugs/S515.md)) | An unread halt ([S544](../bugs/S544.md)) | An unseen move (S544) |
|---|---|---|---|---|---|
| 2496cc1c, without the operators' rules for halts, vouches and idle keys | 1 to 120 | 16 | 3 | 3 | 4 |
| f0adfb6e, with them | 1001 to 1780 | 3 | 17 | 2 | 1 |
| 91785357 | 2001 to 2640 | 0 | 13 | 5 | 1 |
| cba83755, with the lease | 3001 to 3400 | 0 | 15 | not excused | not excused |
| 5ff7e99a | 4001 to 4200 | 0 | 6 | not excused | not excused |

## The three failures

| Seed | What happened | What changed |
|---|---|---|
| 1100 | The logged members confirmed a halt, and the command said that the key misses its duties. The members of a dropped move signed on, with no execution node | The command speaks only for the logged members. The judge excused the others, until [S544](../bugs/S544.md) was fixed. The seed now passes with no excuse |
| 1471 | All witnesses were restored to before a move, whose members had no execution node. The opening let the witnesses sign beside them | At first only the judge. Since the fix of S544, the seed passes with no excuse |
| 1645 | Members never read the opening, although everything ran | [S546](../bugs/S546.md) is fixed |

## Left out

- v0.2.0 itself does not run. What it does is written to the disks.
- Changes of witnesses, by which the rest of [S544](../bugs/S544.md) shows.
- Stops, second imports, partitions between operators, and a restore of the pool's folder.
- No run took out the rules of `pool migrate`.
