# Rounds on far links, beside liars

**2027-01-05 · commit 4d10121 · holds**

**Result:** A leader that cast no first vote is passed over, and every other gets a share of the time that is counted in hops.
`far.yaml` lands all of its eligible duties on three seeds, where it landed 93 to 97%. A liar that votes and then wastes its round still costs that round.

## The problem

`far.yaml` has committees of 7 on four continents, with two liars. The block comes so late that many committees split at the wait's end, 2 s before the deadline.
A *hop*, one message's way to a quorum, takes up to 150 ms there. So 13 hops are left.

To see which lie cost what, we ran one such committee against each lie in virtual time, with a split in every slot. Two things were wrong.

- **Any frame counted as a sign of life.** A dead leader's round was halved, but one that sent garbage got the whole of it.
- **The timers left out the round change.** They gave each of four rounds 500 ms. But a failed round takes a hop more than its timer, and the last takes five hops.

## The designs

Each ran for 192 slots against each lie: 96 in which three of the five honest members lack the block, and 96 in which two do. The table has the duties that were missed.

| Design | Commit | silent | garbage | invalid_value | equivocate | withhold | stall | round_spam | mixed |
|---|---|---|---|---|---|---|---|---|---|
| as before | 4df55b0 | 0 | 26 | 26 | 24 | 16 | 8 | 24 | 18 |
| A: pass over a leader that cast no first vote | 700f58a | 0 | 0 | 23 | 18 | 0 | 0 | 3 | 1 |
| B: timers from the measured round trip | 165c42c | 0 | 0 | 0 | 4 | 0 | 9 | 4 | 5 |
| A and B | 165c42c, with A put back | 0 | 0 | 0 | 1 | 0 | 0 | 1 | 1 |
| **A, and timers from the longest hop that fits** | 4d10121 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |

A few misses in 192 are too many, so we ran the six hardest cases for 480 slots each. A and B, after some tuning (c190883), missed 13 and then 12 of those 2,880. The last design (a3da691) missed none.

**Why the measured hop lost.** A quorum's round trip counts the liars, and they can be near, or say so. The timers then spend time that the far honest members need, once the liars stop voting.
And members in different places measure different trips, so their timers drift apart. The adversary found this by accident: it replays other members' frames, with their delays.

**Choice.** The timers allow for the longest hop with which the worst case fits before the deadline. That number is the same for every member, and no liar can move it.
The measure only lengthens it, on links that are slower still, and ends a contested first round sooner on near links. `internal/core/engine/budget.go` has the sum.

| Committee | 2 s after the wait | 4 s, as on Ethereum | 3 s, as under Gloas |
|---|---|---|---|
| 4 | 200 ms | 400 ms | 290 ms |
| 7 | 144 ms | 288 ms | 208 ms |
| 13 | 89 ms | 178 ms | 126 ms |

Those are the hops, by calculation. `TestTwoLyingLeadersOfSevenCannotUseUpTheSlotOnFarLinks` plays the worst case with 140 ms, and the duty lands 60 ms before its deadline.

Two smaller things went with it. A round ends at once if its leader has cheated, or has proposed an invalid value. And a collector's wait for the last partials shrinks as the deadline nears.

## What each liar costs now

The slowest duty of those 192 slots, from the block's coming:

| silent | garbage | invalid_value | stall | withhold | round_spam | mixed | equivocate |
|---|---|---|---|---|---|---|---|
| 1,119 ms | 1,121 ms | 1,365 ms | 1,586 ms | 1,883 ms | 1,946 ms | 1,959 ms | 2,002 ms |

Two dead members used to cost up to 2,052 ms. So no liar costs more than a dead member did, and garbage costs what a dead member does now.
**A liar that casts a first vote still costs more than a dead member:** up to 3.25 hops, in the round that it leads. Until its timer has run out, nobody can tell it from a slow honest leader.

With real processes, `far.yaml` landed [all 5,952 eligible duties](../evidence/real-networks.md#far-committees) of three seeds, with a p99 of 1,545 ms.

## Honest leaders that lost their rounds

Later, `TestFarCommitteesWithTwoLiarsAndSplitHeadsMissNoDuty` failed about one run in eight, with one or two of 488 duties missed.
We traced every message of ten misses. In each, an *honest* leader had lost its round, and the budget has no room for that. There were three causes.

1. **The leader waited too long for the liars' reports.** That wait went by the measured round trip, which counts the near liars. It now leaves two of the budget's hops.
2. **A member that had committed stayed in a split first round,** 140 ms longer than the others. Liars bring that about by showing their votes to some members only. It now leaves with the others.
3. **A member that had decided alone stopped its timer.** It followed the others a hop late, in every round, and the leader needed its report. Its timer now runs on: see `Settled` in `internal/core/qbft/leaders.go`.

The model already lets any member enter any later round at any time, so it needed no change.
The table has the runs that missed a duty. The quick scenario has 60 validators, epochs of four slots, and `mixed` liars throughout.

| Design | The test | The quick scenario |
|---|---|---|
| as before (3fbd64f) | 8 of 66 | 19 of 160 |
| 1 and 2 (4bd3e23) | 5 of 228 | 1 of 560 |
| **1, 2 and 3** | 0 of 287 | 0 of 320, on a draft of 3 |

`make heads` gives 14,694 right heads and no miss, before and after.

**The cost.** Suppose that the first votes differ, and that one member never commits. The members that have decided then go through one more round, which the duty does not wait for.
One liar can bring that about in every slot. We did not measure its CPU.

**Our wrong guesses.** We suspected the waits that share an fsync and a submission, and the collector's wait. In the traces, the time was lost before the decision.
We also tried a short wait for the proposal in every round after the (f + 1)th. With a first form of 1 and 2, that failed 20 of 124 quick runs: it cut off the one honest leader that was left.

**Still open.** Liars can start one member's timer early, with early round changes. On these links an honest leader has under a hop to spare for that: [M1162](../bugs/M1162.md).

## Measuring round trips

| Option | Against it |
|---|---|
| pings | A new operator with 400 peers needs 800 frames for each sample, or has no sample for hours |
| the kernel's estimate for the socket | It misses relays and a busy engine, and the simulation has no socket |
| the frames' stamps alone | They include the difference of two clocks, which may be 500 ms |
| **the stamps, with each message of consensus telling what its sender saw** | One to three bytes for each member, in each message |

Only the last was built. The clocks cancel in the sum of the two directions. A committee that has never met has its measure with the first Commit or round change.

## Weighed, and not built

- **A second round with no leader.** It saves a hop while the liars keep out. But they can always tip it, by voting for the block towards some members only. The worst case then has two more hops, and does not fit.
- **Remembering who wasted a round,** and passing over that leader in later slots. Members would differ on it. One member that wrongly passes over an honest leader makes that round fail, and the others then blame the leader too.

## What failed, and our wrong guesses

- **We thought that shorter timers were the cure.** With two hops for a round, honest leaders lost theirs by 4 ms: the liars' early round changes started some members' timers early. Two lying leaders then followed.
  So the wait for a proposal is short, and the wait for the votes on it is longer.
- **Ending a round at once made a busy loop** in the last round, which nobody can leave. `make heads` hung on it, before the change was merged.
- **We counted votes where signs of life were meant.** A first round waits longer if no quorum has been heard. With votes in their place, a payload attestation whose third member had no block nearly missed.
- **The adversary's `stall` became harmless**, since its first vote now came too late to keep its turn. It now overhears the round trips, and aims at the new timers.

**Left open.** The sum assumes that every healthy member votes as the wait ends. One whose clock or node is half a second late can cost the first honest leader its round, if only 2 s are left.
