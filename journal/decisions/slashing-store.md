# The slashing store is our own log

**2027-01-04 · commit 8e5b86a · the choice holds, but the figures are of the first format, which had no plans**

**Result:** The slashing store is our own append-only log, of about 400 lines. At 30,000 seats a commit takes 0.81 ms of CPU, against 1.8 with Pebble and 9.1 with bbolt.

**Since then**, [the epoch plan](epoch-plan.md) has made the store hold each validator's plan too. An entry grew from 82 bytes to 103 at `cfc4093`, and each epoch's plans are written as well.
So the sizes, the times and the rate of rewrites below are too low. They have not been measured again. [docs/formats.md](../../docs/formats.md) leads to today's layout.

## The problem

No partial signature leaves an operator before its low watermark is synced, so a commit lies on the path of every duty.
The data is small and simple: three numbers for each validator, which only rise. The demands are not simple: survive
a power cut at any byte, tell that from corruption, recover from a failed fsync, and run inside a deterministic simulation.

## What was measured

One workload on three stores: 1,000 commits, each raising the low watermarks of a thirtieth of the seats and syncing; then close and
open again. All three keep their low watermarks in memory, so the databases are only asked to write. bbolt 1.5.1 and
Pebble 1.1.5 have their default options. The program is `internal/lab/storebench` at commit `19f6a9f`, with its own
`go.mod`; `3a911e4` removed it.

Five runs of each, taken in turn, with GOMAXPROCS=1, on ext4 on a virtual disk. The 32-core machine was shared with
other work (load about 2). Figures are medians, with the range in brackets.

300 seats, 10 raises a commit:

| Store | Commit p50, ms | Commit p99, ms | CPU a commit, ms | Peak RSS, MiB | Open, ms | Size, KiB |
|---|---|---|---|---|---|---|
| log | 0.20 (0.15-0.26) | 0.51 (0.35-0.70) | 0.15 (0.11-0.21) | 9.8 | 1.6 (1.1-1.7) | 96 |
| bbolt | 0.29 (0.27-0.38) | 0.52 (0.46-0.76) | 0.23 (0.21-0.29) | 11.6 | 0.4 (0.3-0.5) | 128 |
| Pebble | 0.18 (0.16-0.26) | 0.39 (0.35-0.50) | 0.14 (0.13-0.21) | 23.0 | 12 (8-16) | 756 |

30,000 seats, 1,000 raises a commit:

| Store | Commit p50, ms | Commit p99, ms | CPU a commit, ms | Peak RSS, MiB | Open, ms | Size, KiB |
|---|---|---|---|---|---|---|
| log | 0.57 (0.50-0.76) | 6.9 (6.1-8.2) | 0.81 (0.65-0.98) | 35.1 | 23 (10-42) | 4,404 |
| bbolt | 9.3 (7.9-10.4) | 14.9 (11.6-19.1) | 9.1 (6.7-9.9) | 36.7 | 7.9 (5.6-13.5) | 8,192 |
| Pebble | 1.1 (0.9-1.5) | 14.2 (13.5-17.6) | 1.8 (1.5-2.5) | 42.8 | 51 (45-77) | 14,250 |

The test program was 7.7 MB with the log, 8.0 MB with bbolt and 27.7 MB with Pebble. Size is that at the end of a run;
the log's bound is 82 bytes × (2 × seats + 4,096), which is 376 KiB and 5.0 MiB. An fsync takes about 0.1 ms on this disk;
on a slower one it would hide most of these differences. The commits came back to back, so idle costs were not measured.

## Why the log

At 300 seats speed decides nothing: the log and Pebble are level, and bbolt is 0.1 ms behind. Pebble costs 13 MiB more
for each operator. At 30,000 seats the log takes half of Pebble's CPU and an eleventh of bbolt's. bbolt opens faster.

The rest is not speed. The log is about 400 lines that can be audited, has no goroutine, and reaches the disk through six
calls, so tests and the simulation can fail or cut each one. bbolt maps a real file, and Pebble works in the background.

## How it tells a torn write from corruption

The two need opposite answers. After a power cut all that was confirmed must stay; after corruption the file is set aside and
the operator is told. The usual rule, "a bad last record is a torn write", lets a flipped length or a flip in the last
record drop confirmed low watermarks in silence. So:

- Entries have one size and their own checksum. There is no length to flip.
- Each entry says how many entries were already durable when it was written. Damage below that count is corruption.
- Each entry begins and ends with a mark. A power cut leaves missing bytes or sectors of zeros, which take a mark with them.
  An entry with a bad checksum and no zeroed mark is corruption, even the last.
- The header has its own checksum, checked before the version and the owner, so a flip there is no foreign store.

Of all changes to one byte, the only one that passes as a torn write is a mark set to zero in the last write. That change loses that entry.
A file cut back, or zeroed from some point to its end, looks like an old disk, and is the job of [the recovery rules](epoch-plan.md).
A file system that shows stale blocks after a power cut (ext4 with `data=writeback`) gets its store set aside, which is safe but slow.

## What it costs

Every start rewrites the file, since what was read may have been only in the page cache. So does the first commit after any
failure, and a commit that would pass the bound. A rewrite takes two fsyncs, not one. That happens about once in 440 commits at 300 seats, and once
in 35 at 30,000, where it makes the p99 above.

## Can the tests fail?

Seven bugs were planted in turn, and the store's tests caught each: no fsync; no sync of the folder; appending after a failure;
no sync after setting a file aside; no compaction; ignoring the durable count; taking all damage for a torn write.

## On whole networks

The same store on bbolt, in real runs ([how it was measured](../evidence/comparing-designs.md); the bbolt version is at `8e8e4e3`):

| Scenario | Design | p50, ms | p99, ms (stressed, where there are faults) | CPU a duty, ms | Missed |
|---|---|---|---|---|---|
| calm | bbolt | 370 (339–383) | 469 (424–547) | 11.3 (10.5–11.7) | 0 |
|  | **our log** | 238 (212–350) | 358 (301–467) | 6.8 (6.5–8.8) | 0 |
| storm | bbolt | 477 (469–518) | 858 (819–890) | 19.2 (18.4–20.6) | 0 |
|  | **our log** | 449 (432–457) | 752 (734–828) | 18.0 (17.6–19.7) | 0 |
| clusters | bbolt | 212 (197–218) | 326 (308–334) | 5.1 (4.7–5.4) | 0 |
|  | **our log** | 177 (172–190) | 306 (293–364) | 4.8 (4.7–4.8) | 0 |
| whale | bbolt | 254 (229–263) | 698 (603–1,016) | 5.2 (4.8–5.4) | 0 |
|  | **our log** | 245 (220–254) | 769 (658–943) | 5.0 (4.8–5.2) | 0 |

Alone, bbolt's commit took 0.1 ms longer than ours at 300 seats, and we expected no difference that a network would show. With 600 operators committing at once, a calm duty costs two thirds more.
Where few operators commit many duties at a time, on clusters and whale, the gap is within the noise.
