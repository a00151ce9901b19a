# Split heads

**2027-01-05 · commit 532b9db · holds**

**Result:** A committee names the newest head that f + 1 members had when the wait ended. On mainnet's traffic that gives 1.020 times a plain client's right heads. The engine before gave 0.817, and missed 6% of the duties.

## The problem

Nothing had compared our votes with a plain validator client's. Beside Prysm's own client, with one member's node ahead of the others', we earned 0.82 to 0.85 as much. Three faults were behind it.

| Fault | The test, and what it showed before the fix |
|---|---|
| A member asked for attestation data as soon as a peer had voted. Prysm keeps its first answer for the whole slot | `TestNobodyAsksForAttestationDataBeforeItsOwnBlock`: three members asked at 1.1 s, and their block came at 1.3 s |
| A value that was judged invalid stayed so, even once it was our own | `TestTheSlotAfterAnOrphanedFirstBlockLands`: 1 of the slot's 13 duties landed |
| A node with no block of the epoch accepted any target | see [blind votes](blind-votes.md) |

There was also a fourth, which we had documented and not minded: a Byzantine leader could have any head signed, even one of its own making.

## What a late member does now

It asks its node only once the node has the block, or the wait is over. Until then it judges the others' votes by its *standing data*: the node's answer of the slot before.
That answer stands while the epoch and the node's head are the same, so it is just what the node would say. When the node answers anew, every value is judged again.

The view changes at most twice in an instance, and only through our own node. A block's verdict does not depend on the node's answer, so a liar's block is judged once.

In an epoch's first slot there is no standing data, and a late member waits for its own block. So does a member whose node got the last block after the wait's end.

| Storm's network and late nodes, with liars and slow members | Before | Now |
|---|---|---|
| stressed p99 of 24 operators in virtual time, median of 5 seeds | 609 ms | 609 ms |
| stressed p99 of 60 real operators with 16,000 validators, one run each, side by side | 605 ms | 604 ms |
| the p99 of all duties in that run's first slot | 590 ms | 686 ms |
| CPU a duty in that run, in signature checks | 5.48 | 5.30 |

## The rules that we compared

All four have the fixes above. They differ in what happens when only some members have the block at the wait's end.

- **The leader's own:** after a split, the leader proposes its own node's head, as it always had.
- **The majority:** the leader proposes the head with the most first votes.
- **A held vote:** as the majority, but a member without the block keeps its vote back for 200 ms. If f + 1 votes for the block arrive meanwhile, it follows them.
- **The newest:** the leader proposes the newest head that f + 1 members voted for.

`make heads` ran each on the same 20 seeds: 2,560 slots with the blocks, nodes and network of `mainnet.yaml`, as whole operators in virtual time. One operator of 16 is dead.
Plain clients on the same nodes would have named 14,399.8 right heads. Commit 532b9db has all four rules, behind `engine.HeadRule`.

| Rule | Landed, of 15,271 eligible | Right heads | Times a plain client's | p50, ms | p99, ms |
|---|---|---|---|---|---|
| the engine before (9c92ac1) | 14,357 | 11,764 | 0.817 | 477 | a miss |
| the leader's own | 15,271 | 14,540 | 1.010 | 469 | 1,584 |
| the majority | 15,271 | 14,547 | 1.010 | 469 | 1,584 |
| a held vote | 15,271 | 14,693 | 1.020 | 487 | 889 |
| **the newest** | 15,271 | 14,694 | 1.020 | 468 | 1,587 |

The latencies are medians over the seeds.

**Choice: the newest.** The held vote names the same heads, and its p99 is better. But it delays every vote of an empty slot past a third of the slot, and it helps only on links that are faster than its constant.
The newest adds no wait where the members agree, and its heads are what the chain pays for. Its p99 is still 2.4 s inside the deadline.

We take that p99 to come from splits in the dead operator's committees, where the first round can end only by its timer. [A contested first round now ends sooner](far-rounds.md).

## No head on one member's word

A member votes for a head that its own node lacks only once f + 1 members have voted for it. `model/rounds.pml` has the rule, and `TestAHeadThatOnlyALiarNamesIsNeverSigned` attacks it.
That rule could cost an honest leader its round, in two ways.

- **A liar votes for the block towards the leader alone.** The leader would count f + 1 votes, and nobody else would. So the leader counts signed round change reports, which go with its proposal.
  It waits up to a third of a round for a report that could prove a newer head, if its round can spare that.
- **No head has f + 1 votes.** The leader then proposes the target as the head. Every member has that block, and the vote still earns the rewards for its source and its target.
  A sync message has no target, so there a member also accepts a head that its node has had before.

## A late member voted before it had counted the others' votes

With the changes above, `far.yaml` landed 2 to 4 points fewer of its duties. Its late nodes get each block after the wait's end, so their members never have standing data.
Such a member holds the others' votes until its node answers. It then cast its own vote first, for the old head, and read the held votes afterwards. So it never followed f + 1 members.
With two liars of seven, that one vote splits the first round, and the later rounds often do not fit before the deadline.

Since commit c4adca4 the held votes count first. Before it, `TestALateMemberFollowsTheVotesThatCameBeforeItsNodeAnswered` reached round 3.

| `far.yaml`, real processes, seeds 1, 2 and 3 | Eligible duties landed, % | Right heads, of 1,920 |
|---|---|---|
| before this decision (cfc4093) | 96.47, 94.10, 94.05 | 1,436, 1,271, 1,255 |
| with the fault, from [real packets](real-packets.md) | 92.69, 92.08, 90.32 | 1,315, 1,063, 1,055 |
| the held votes first (c4adca4) | 97.27, 94.30, 93.64 | 1,488, 1,211, 1,225 |

Each figure is one run. The first and last rows had `--keys dealer --no-partials`, and the middle row ran on a busier machine.
So we also ran the same seeds in virtual time, with 64 validators and 192 slots.

| In virtual time | Missed, of 1,728 duties | Right heads, of 1,152 |
|---|---|---|
| the engine before (9c92ac1) | 45 | 777 |
| with the fault | 72 | 660 |
| with the fault, and a leader that waits for no report | 70 | 630 |
| the held votes first | 51 | 732 |

We had suspected the leader's wait for reports. It costs almost no duties, and it gains heads.
With the fix, `make heads` still gives 14,694 right heads and no miss, and none of 1,660 seeds from 6,000,000,000 failed.

`far.yaml` then still failed its 99%, as it did at cfc4093. The cause lay in the timers: see [far rounds](far-rounds.md).

## Nobody leaves the first round without a vote

Seed 7000005288 missed a duty in an epoch's first slot. Two members of seven were misled, three had the block, and two lacked it.
The third member with the block joined after the others had left the first round. It followed them at once, and so cast no first vote. The reports then proved neither head.

Earlier fixes had each given the leader one more fallback. This time we asked what makes a fallback needless. If all 2f + 1 healthy members vote, then of two heads one has f + 1 votes.

| Option | |
|---|---|
| a report names its sender's head, even with no vote | Not built. It needs a new signed field, and the leader would know a digest without its value |
| a report lists every head that its sender's node has had | Not built. Any quorum of reports would prove some head, but each kind of vote would have to make up votes for its earlier heads |
| **a member casts its first vote as it leaves that round** | No new message or field. The rule is in `qbft`, and holds for whatever a view names |

The vote is the member's own, or its standing data's. `model/rounds.pml` shows with `TWO_HEADS` that a head is then always proven, and breaks that in 11 states without the rule.
A payload attestation has no standing data, so there a member joins only once its node has answered. Seed 9000000409 had missed one in the same way.

Only three heads still need a fallback. In an epoch's first slot, a leader with the block used to propose that block, which the others lacked.
It now proposes another member's vote for a head that its own node has had. Every member takes its node's last two heads before the epoch at first hand, whether or not it has the block.
That has a price. If the first round fails though all honest members have the block, a Byzantine leader can have the block's parent signed as the target. In any other slot it could already choose the head.

`TestAnHonestLeaderSettlesAnySplitOfAnEpochsFirstSlot` tries 16 splits and orders of leaders. Before, an honest leader lost its round in 7 of them.

## What failed, and our wrong guesses

- **We expected the majority to beat the leader's own head.** It gained 7 heads of 15,271. Most splits of four members are two against two, where there is no majority.
- **A late member had standing data only in every other slot.** It had decided before its own block came, and so had never asked its node. A member now asks in each slot before one in which it attests.
- **A clock that was far ahead still asked early** (seeds 6000000128 and 6000000138). By its own clock the wait was over, and a caching node kept that answer for seven slots. Without the block, a member now asks only in a slot that every clock has reached.
- **A leader waited for the report of a dead member.** `TestSilentLeadersRoundIsCutShort` showed 730 ms for 500. A member on which a timer has run out is no longer waited for.
- **A check for made-up heads in the simulation could not fail.** With the rule taken out, 2,000 seeds passed it: the adversary gives each member another made-up head, and never one to all. We dropped the check.
- **"Every member has the target" is false in an epoch's first slot** (seed 6405517529). Three members had the slot's block, its parent, and an orphan between them, and no round got three votes.
  A member now takes either of its node's last two heads at first hand.

**Left open.** A node may import the slot's block after the wait's end, and with it change its target, as when that block orphans the epoch's first. Its member keeps the view of the wait's end, and is lost for that slot.

**Three missed proposals.** `lossy.yaml` with no loss missed those of slots 45, 52 and 55 on seed 2, beside a `mixed` liar.
We ran that seed without `uplink_mbit` too, and so without real packets. Then cfc4093 landed all 61 eligible proposals. Commit c4adca4 missed none up to slot 55, where we stopped it.
So those misses seem to need real packets or a busy machine. We have not traced them.
