# The possible duties that a storm misses

**2027-01-08 · holds: no rule was changed**

**Result:** Every miss that we traced is the price of [an old disk with no epoch plan](../bugs/M14.md) beside a liar. Whether a seed has any depends on when its first block comes.

**Problem.** On seeds 9301 to 9303, storm.yaml missed 140, 26 and 83 possible duties, and `943b0e31` missed 133, 20 and 64. Seed 9320 missed none.

## The cause

The first kill restores six disks from copies taken 1.2 s into slot 0. A member writes its epoch plans once its node has that slot's block, which comes between 0.3 and 1.5 s, and 0.3 s later at a late node.
A copy from before that has no plans. Its operator must adopt them from 2f + 1 others, which in a committee of four is all of them. A liar, or a second such operator, leaves too few.
The member then sits the epoch out, and the duty lands only if the liar happens to help. It counts as possible, but not as eligible.

| Run | First block, ms | Duties with more than f members faulty or of the first kill | Of those, missed | Other possible duties missed |
|---|---|---|---|---|
| full size, 10 slots, seed 9303 | 1,337 | not counted | 14 | 0 |
| 75 operators, 24 slots, late blocks | 1,473 | 32 | 16 | 0 |
| the same at `943b0e31` | 1,473 | 32 | 19 | 0 |

## Three pairs at full size

`943b0e31` and `4238d3b8` took turns on 32 cores with no IFMA, with `--keys dealer --no-partials`. Each cell has seeds 9431, 9432 and 9433, whose first blocks came at 1,287, 528 and 999 ms. Every run exited 0, and landed each eligible duty on the right head.

| | `4238d3b8` | `943b0e31` |
|---|---|---|
| missed, of the 354, 281 and 196 duties of that kind | 121, 0, 13 | 172, 0, 8 |
| other possible duties missed | 0, 0, 0 | 0, 0, 0 |
| all duties landed, of 40,032 | 39,225, 39,315, 39,434 | 39,071, 39,164, 39,308 |
| stressed p99, ms | 615, 825, 648 | 802, 806, 740 |
| stressed p50, ms | 368, 438, 395 | 451, 423, 440 |
| CPU a duty, ms | 20.8, 22.8, 20.0 | 37.7, 39.1, 37.3 |
| largest honest operator, MiB | 98, 100, 100 | 94, 96, 94 |
| busiest operator, which runs the adversary, MiB | 158, 141, 151 | 118, 118, 119 |
| slashed validators, each with more than f Byzantine members | 32, 17, 25 | 27, 17, 13 |
| the cores' wait for their host, s | 72, 147, 106 | 247, 94, 99 |

Neither commit always misses fewer. Over these seeds and 9301 to 9303, the newer code missed 383 and the older 397, but the newer missed more on four seeds of six.
Each commit brings its own adversary, on whose help these duties depend. We take that for the reason, and have not shown it.

## Options

| Option | Why not |
|---|---|
| Adopt on 2f confirmations | With f liars, only f honest members back that plan, and a second plan can have as many |
| Ask for attestation data as the epoch begins | A node that keeps its first answer would then name the wrong head and target for all of that slot |
| Plan the source E - 1 before the node names it | Whenever an epoch is not justified, all members have the wrong plan, and every validator loses the epoch |
| Plan the slot first, and the source later | Two images of a disk could give it two sources. The one with the lower source, restored later, would allow a surrounding vote |

These are argued, not modelled. The last three would help only a copy that was taken in an epoch's first seconds and restored within that epoch. A real backup is older.
