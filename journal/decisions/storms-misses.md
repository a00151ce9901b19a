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

## Options

| Option | Why not |
|---|---|
| Adopt on 2f confirmations | With f liars, only f honest members back that plan, and a second plan can have as many |
| Ask for attestation data as the epoch begins | A node that keeps its first answer would then name the wrong head and target for all of that slot |
| Plan the source E - 1 before the node names it | Whenever an epoch is not justified, all members have the wrong plan, and every validator loses the epoch |
| Plan the slot first, and the source later | Two images of a disk could give it two sources. The one with the lower source, restored later, would allow a surrounding vote |

These are argued, not modelled. The last three would help only a copy that was taken in an epoch's first seconds and restored within that epoch. A real backup is older.
