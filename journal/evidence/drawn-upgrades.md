# Drawn upgrades from v0.2.0

**2027-01-09 · commit a9f57f14 · holds, but for one open case**

**Result:** Of 10,090 new seeds, 1 failed, and showed [S1303](../bugs/S1303.md). In the others no halted key voted, and no two committees voted for one key outside [S515](../bugs/S515.md), which showed in 220.
The rows after a9f57f14 are later runs, and not in that count. Those seeds ran on several commits, 4,765 of them with that fix. From seed 20001 on the draws may change the witnesses, and 4,059 did.

`make upgrade-histories` runs eight whole operators from v0.2.0's folders, in virtual time. It draws a move, a change of witnesses or a takeover that they miss, outages of machines and of each kind of node, restores, forks, takeovers, true vouches and the migration.
Each operator has a beacon node of its own, which notes the votes that it publishes. A seed takes about three CPU-seconds.

| Code | Seeds | Failed | A fresh image ([S515](../bugs/S515.md)) | An unread halt ([S544](../bugs/S544.md)) | An unseen move (S544) |
|---|---|---|---|---|---|
| 2496cc1c, without the operators' rules for halts, vouches and idle keys | 1 to 120 | 16 | 3 | 3 | 4 |
| f0adfb6e, with them | 1001 to 1780 | 3 | 17 | 2 | 1 |
| 91785357 | 2001 to 2640 | 0 | 13 | 5 | 1 |
| cba83755, with the lease | 3001 to 3400 | 0 | 15 | not excused | not excused |
| 5ff7e99a | 4001 to 4200 | 0 | 6 | not excused | not excused |
| c2a88c39 | 10001 to 11970 | 0 | 38 | not excused | not excused |
| 386dfc08, before its rebase | 20001 to 21375, 40001 to 40125 | 0 | 31 | not excused | not excused |
| 51d54700 | 21376 to 22945, 40126 to 40410 | 1 | 41 | not excused | not excused |
| a9f57f14 | 22946 to 27050, 40411 to 41070 | 0 | 110 | not excused | not excused |
| 5aacf943, with the fix of [S1880](../bugs/S1880.md) | 50001 to 54000 | 0 | 94 | not excused | not excused |
| fc6e0319 | 60001 to 60480 | 0 | 12 | not excused | not excused |
| c697b2b4 | 70001 to 70120 | 0 | 1 | not excused | not excused |

## The failures

| Seed | What happened | What changed |
|---|---|---|
| 1100 | The logged members confirmed a halt, and the command said that the key misses its duties. The members of a dropped move signed on, with no execution node | The command speaks only for the logged members. The judge excused the others, until [S544](../bugs/S544.md) was fixed. The seed now passes with no excuse |
| 1471 | All witnesses were restored to before a move, whose members had no execution node. The opening let the witnesses sign beside them | At first only the judge. Since the fix of S544, the seed passes with no excuse |
| 1645 | Members never read the opening, although everything ran | [S546](../bugs/S546.md) is fixed |
| 21897 | The holders of a lost move stopped at the opening, got true vouches, and voted beside the former members | [S1303](../bugs/S1303.md) is fixed, and the seed is a test |

## With one rule taken out

Each rule of 51d54700 was switched off alone, for up to 60 seeds whose histories have the events that it concerns.

| Without | Found by | What showed |
|---|---|---|
| Any halt | the 1st, seed 20002 | A halted key signs |
| The end of a share that the opening leaves out | the 1st, seed 20013 | Two committees |
| The lapse of a pass, and the lease | the 7th, seed 20040 | A halted key signs |
| Views pass only a key in use | the 9th, seed 20013 | Two committees |
| No vouch without the lane | the 13th, seed 20496 | A halted key signs |
| An opening that cannot be folded ends a lease | the 17th, seed 20305 | Two committees |
| The lease alone | none of 60, but the earlier seeds 1100 and 1471 | Both |
| A halt goes into the vault | none | |
| An opening waits for the leases | none | |
| A doubt of `pool migrate` halts its key | none | |
| A witness's word needs a reading, tried on c2a88c39 | none | |

So only tests of their own guard the last four. We do not know whether more seeds would reach them.

## Left out

- v0.2.0 itself does not run. What it does is written to the disks.
- Changes of guardian, by which [S1300](../bugs/S1300.md) shows, and keys that are still queued.
- A left-out creation or stop, by which [S1880](../bugs/S1880.md) and [S1892](../bugs/S1892.md) show. So no seed could find those.
- Stops, second imports, partitions between operators, and a restore of the pool's folder.
