# 200,000 seats on two cores, and more work than fits

**2027-01-05 · commit 168d582 · holds, but misses both targets**

**Result:** On two cores, 203,000 seats landed every duty on two seeds of three, and 99.46% on the third, in 610 MiB. The targets were 99.9% and 600 MiB.
An overloaded operator now does its blocks first, then its partials, then the signatures that nobody else will make. After a bad slot it also takes more memory, to save time.

**Problem.** At `59370f2`, 150,000 seats were the edge. One run of two lost 427 duties in one slot, and nobody knew why.

Unless another machine is named, a run had one virtual machine of 8 cores to itself. The *whale* is the busiest operator, and the second busiest sends bad partials.

## The 427 duties

A committee of four has two collectors. Where those are the whale and the liar, only the whale can make the signature, and it needs a pairing to do so.
That is 490 to 770 of a slot's 5,000 duties. They waited in one queue with some 2,000 other pairings, most of which another collector had already done.

We did not have that run's record. A full run of `59370f2` lost nothing. So we put busy loops on the whale's two cores, one more in each slot, and sorted the misses:

| The whale's share of its cores | 1/3 | 1/4 | 1/5 | 1/6 |
|---|---|---|---|---|
| `59370f2`: misses that only the whale could collect, and all others | 0, 0 | **365, 0** | 668, 0 | 474, 0 |
| batches of 256 tasks, and those pairings first | 0, 0 | 0, 0 | 578, 387 | 528, 828 |
| batches of 512 signatures, those pairings first, and none while signatures wait (`1bd25f2`) | 0, 0 | 9, 0 | 624, 1,002 | 447, 1,382 |
| the same, with `GOGC=100` | 0, 0 | 0, 0 | 0, 0 | 26, 0 |
| **room for garbage after a bad slot** (`168d582`) | 0, 0 | 0, 0 | 125, 0 | 0, 0 |
| the same on a slower machine, not sorted | 0 | 0 | 506 | 1,082 |

Each row is one run at 150,000 seats. The first row has the old loss's size, its single slot and nothing in the log. So the likely cause is **one slow slot, in which the queue of pairings was not finished**.
What made that slot slow we cannot say. The host took processors away in other runs of that day.

## The order of work

1. The work for a block goes before all else, in the queue of signatures and in the queue of pairings.
2. Signatures go out in batches of 512. Before, no partial left until all that had piled up were signed. Each batch costs an fsync, so the batches are large.
3. No pairing starts while 128 signatures wait. A partial costs a third of a pairing, and lets another collector finish.
4. A pairing goes first if every other collector is silent or a suspect.

`bench/overload.sh` gives an operator with 1,900 duties a slot one part in 9, or in 17, of one core. Each figure is one run, and counts five slots of 2,000 attestations.

| Landed of 10,000, and proposals of 5 | 1/9 of a core | 1/17 |
|---|---|---|
| before | 8,854, 5 | 7,004, 4 |
| rules 1 and 2, by tasks | 9,300, 5 | 8,184, 5 |
| and rule 4 | 10,000, 5 | 7,619, 4 |
| **all four** | **10,000, 5** | **8,572, 5** |

In every run the first slot after the overload landed whole. Some 55% of these duties land with no help from the whale.

**A wrong guess.** We expected the order alone to help at every depth. With a fifth of its cores, the 150,000-seat whale then missed votes and partials too, where `59370f2` missed only pairings. Rule 3 did not cure that.
The cause was our own saving of memory. With little room for garbage, the collector takes 37% of a whale's CPU. On one machine, a run with Go's usual room missed 26 duties, and the next without it 3,288.
So after a slot in which 64 duties fail, a large heap gets room to double for 64 slots. The first bad slot still pays, and the slower machine shows that the gain is not sure. `GOGC=100` buys the room for good.

**Not built:** a block's frames do not overtake other frames. On a real chain, attestations wait for our block, so the two seldom meet. In these scenarios both begin with the slot.

## The first slot of an epoch

The first full run at 200,000 seats lost half of slot 0. The whale's log said that it had stood still for 1.065 s, which counts as a restart.
In an epoch's first slot it wrote a plan for every validator, in one step of the loop. A long step cannot be excused, since a snapshot may be taken in the middle of one.

So a review now takes 8,192 validators at a time, with pauses, and first plans the present slot's attesters. An operator with fewer seats does just what it did.
On the same seed the longest step of slot 0 was then 349 ms. We had not timed the steps of the failed run, so the review is its likely cause and not a proven one.

## Memory

| Peak at 203,000 seats, MiB | |
|---|---|
| before (four slots, on a shared machine) | 853 |
| equal lists of members and of policies are shared; duties come in parts; less room for garbage | 639 |
| the vault's file gets no room to double; fee recipients go in parts | 613 |
| the followed validators are a list, and no map | 607 to 611 |

Half of what is left is the share database: a certificate takes 1.2 KiB. The collector now also runs just after each deadline, if the heap is large, so that a slot begins with all its room.

**The lab hid a cost in every run.** Its chain lists no duty outside the measured slots. So each operator doubted nearly all of its indices, and looked them up again: a fifth of the whale's CPU.
A real operator with many pending validators would do the same. Doubted indices now take turns, 500 in an epoch, unless one proves wrong or the node refuses the list.

## The full runs

scenarios/bench/whale-200k.yaml at `52b73e1`, with keys from a dealer and no partials recorded. We did not repeat them at `168d582`.

| Seed | Exit | Landed, of 108,016 | p99, ms | The whale's peak, MiB |
|---|---|---|---|---|
| 1712 | 0 | all | 2,155 | 607 |
| 1713 | 0 | all | 2,567 | 611 |
| 1714 | 0 | **99.46%** | 2,838 | 610 |

**Both targets are missed**: 99.9% on every seed, and 600 MiB. Seed 1714 lost its 579 duties in slot 0, which is an epoch's first and follows a start.

## What is left

- The runs are half an epoch long. With a whole epoch's duties and plans, and the next epoch's list, the whale will take some 50 MiB more, by calculation.
- The runs have keys from a dealer. A change to the share database encodes all of it again, which takes some 300 MiB more for a moment.
- At a start, building the engine takes the whale 2 to 3 s in one step. That counts as a second start, and moves the start slot by that time.
