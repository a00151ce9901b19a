# A cheaper table

**2027-01-04 · commit 976e338 · holds, but [the table now serves only large operators](a-table-for-the-few.md)**

**Result:** A partial signature takes 42 µs, down from 77. The scenario clusters then costs 2.1 units of CPU a duty, and meets its target of 2.5.

**Problem.** The scenario clusters cost 2.7 units of CPU a duty, for a target of 2.5. `perf` put over half of the operators' CPU in blst, but cannot follow a stack out of its assembly.
So we timed each call by its thread's CPU clock. In % of all operator CPU, from one run of five slots each, on a busy machine:

| | Partial signatures | Tables for signing | Hashing to the curve | Checking partials against each other | Combining and pairings, for late partials |
|---|---|---|---|---|---|
| before (22.3 s) | 22 | 3 | 3.5 | 3 | 16 |
| after (18.5 s) | 15 | 3 | 4 | 4 | 12 |

The last column follows the machine's load, not the change. Outside blst the profile is flat: link writes 6%, link reads 4%, Go's monitor thread 3.5%, fsync and the garbage collector 2% each.

## What was built

Two changes to [the table](signing-from-a-table.md), in `f9af88c`:

- **The key is split in four.** On G2, multiplying by the curve's 64-bit parameter costs two field multiplications. With the key written in that base, only a quarter of the table has to be computed, so the table can afford more teeth (bits of the key that one look-up covers).
- **Entries are added in affine form.** Of a signature's 43 additions, 33 do not depend on the running sum. They go in two rounds of one inversion each, at about half the price.
  That formula fails on two points with the same x, and to test for that would be a branch. But no key can lead to that case: `internal/base/tbls/comb.c` says why.

Best of 3,000 timings on a busy machine, in µs, where a plain signature took 133 to 155. For the rows not chosen, two timings of a signature disagreed, and both are given.

| | A signature | The table | Its KiB |
|---|---|---|---|
| before | 77 | 300 | 12 |
| 5 teeth | 58, 64 | 94 | 12 |
| **6 teeth** | **42** | **117** | **24** |
| 7 teeth | 44, 73 | 208 | 48 |

The table now costs less than a plain signature. So the signer always makes the table, and the signer's guess at how often a message will be signed is gone.
Beside that, validators are now looked up in a slice of indices, not through pointers (`b244a07`): from 2.0% of the profile to 1.2%.

Four runs of each, interleaved, of eight 4 s slots on a busy machine: **3.11, 3.09, 3.28, 2.97 ms a duty before, and 3.03, 2.53, 2.57, 2.29 after**.
The unit (the time of one signature check) itself wandered from 0.86 to 1.35 ms, so these runs say nothing about the target.

Then on a machine of their own, `2a6b20b` and `21a2ca4` alternated on the new seeds 211 to 213, with six slots of clusters and two of calm. Every eligible duty landed.

| | | CPU a duty, ms | p99, ms | Largest operator, MiB |
|---|---|---|---|---|
| clusters | before | 3.71, 3.29, 3.20 | 205, 178, 164 | 106, 84, 71 |
| | **after** | **3.00, 2.79, 2.61** | 188, 155, 140 | 107, 86, 71 |
| calm | before | 7.05, 8.15, 8.27 | 311, 381, 332 | 46, 48, 47 |
| | after | 7.54, 7.90, 6.24 | 327, 363, 260 | 47, 47, 49 |

Clusters gains 15 to 19% on each seed. That is more than the 10% that the timings of single calls explain; perhaps a shorter queue also leaves fewer partials late. Calm, with nine signatures for each table, shows no change beyond its noise.
At [full length](../evidence/older-figures.md), clusters takes 2.1 units (2.2 at worst), which meets the target.

**The price** is 180 lines of C where there were 60, with an addition formula of our own. The tests compare it with blst's plain multiplication on some 1,000 keys, most of them chosen at the edges.

**Constant time.** With the share marked as undefined, Valgrind's memcheck finds no address that depends on it, and one branch (gcc 12, `-O2` and `-O3`, x86-64): blst checks its own inverse,
and would take a slower way if it were wrong. Every signature already passed that branch when it was encoded. A control with a planted branch and index was caught. No test repeats this check.

## What was not kept

**Waiting longer for the last partial, in tasks with many duties.** The pairings that a longer wait would save cost about 0.4 ms a duty, so that much more waiting looked fair.
One run took the three rules in turn, slot by slot. Medians of ten slots each:

| Added to the wait of 50 ms, for each duty | Pairings and combining, ms a slot (range) | p50, ms | p99, ms |
|---|---|---|---|
| nothing | 391 (83–712) | 107 | 163 |
| 0.5 ms | 324 (102–638) | 112 | 144 |
| 1 ms | 354 (60–705) | 99 | 151 |

That is 2% of the CPU at best, and within the noise, while a member that votes and gives no partial would add the whole wait.

Not built, with the gain on paper: inversions shared among a batch's signatures, 2 to 3%, which changes the signer's loop and needs a case for equal points;
not compressing a sum that is about to be checked, 1%; one hash for signer and combiner, under 1%; one Miller loop for both pairs, under 1%.

**Wrong guess.** We had written that affine additions pay only across many shares. An inversion costs no more than a few additions, so a single signature has enough additions to pay for one.
