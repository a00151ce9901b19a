# The last runs of the epoch plan

**2027-01-04 · commit eacf7f4 · holds for that commit. [lowest-source](../decisions/lowest-source.md), [date-header](../decisions/date-header.md) and [tests-that-fit](../decisions/tests-that-fit.md) came later**

**Result:** churn.yaml and storm.yaml landed every eligible duty, and 5.2 million simulated duties with restored disks gave nothing slashable. `make soak` still fails, and so did `make test` on two cores.

## Real processes

| Run | Exit | Eligible landed | Possible landed |
|---|---|---|---|
| churn.yaml, seed 1, on 8 cores | 0 | 13,796 of 13,796 | 99.39% |
| seed 2 | 0 | 13,499 of 13,499 | 98.70% |
| seed 3 | 0 | 13,787 of 13,787 | 99.09% |
| storm.yaml, seed 222701, on 30 cores | 0 | 37,814 of 37,814, p99 598 ms | 38,767 of 38,767 |
| clocks-apart-empty-slots-and-dead.yaml for 176 slots, seed 77401 | 0 | 14,237 of 14,256; at `9248672`, on another machine, 14,203 | not noted |

In storm the chain slashed 18 validators. The audit found none slashable among those with at most f Byzantine members.
A checker who wrote none of the code made 12 more small runs with new seeds, and [the second judge](second-check.md) passed them all.
`make interop` last ran at `0c7f1d0`, and exited 0 with 336 of 336 attestations and 124 of 124 blocks.

## The simulation

| Seeds from | Seeds | Failed |
|---|---|---|
| 1 | 12,000 | 0 |
| 2,000,000,000 | 3,000 | 0 |
| 3,000,000,000 | 12,000 | 1, by a miss |
| 4,000,000,000 | 45,600, with 5,212,559 duties | 0 |
| the same, in a build that trusts its disk | 3,000 | 857 are slashable |
| 5,000,000,000 | 4,200 | 190: 188 by [blind votes](../decisions/blind-votes.md), and 2 by a miss |

## What still fails

- **Seed 3000009001** misses a slot. One member has a wrong clock. A second is 278 ms ahead, and stops because it finds itself over a second ahead of a node. We suspect a cached `Date` header.
- **Seeds 5000002006 and 5000002815** miss a slot. Each has empty slots, lagging nodes, and a fork or a Byzantine member with a wrong target. We have not traced them.
- **Two clocks 40 ms ahead**, with the block in the last 30 ms of the wait, sign the old head in 40 of 200 attestations. A lead that small is ignored. This last ran at `9248672`.
- **A snapshot of under two seconds** with frozen clocks [mostly goes unnoticed](../decisions/time.md).
- **`make test` on two cores** took 8 min 45 s and failed two tests, while storm ran on the same machine's other cores. It was not run again. On 32 cores it passes.
  `TestOperatorGoesOnWhenNobodyReadsItsLog` was refused a vouching, because the operator had not yet placed its start. The trace of `TestFsyncCompletesBeforeThePartialIsWritten` showed no partial at all; we do not know why.
  Both had passed on two cores at `0c7f1d0`. That run failed only a race in a test of the page, which is mended.
