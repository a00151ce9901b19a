# One vote for each peer and slot

**2027-01-10 · holds**

**Result:** A committee needs no instance of QBFT while its members agree, and a peer gets one frame for all that it shares. **Every target is missed.** On small networks, a duty costs 0.75 to 1.04 times what it did in calm, 0.88 to 1.14 in storm, and 0.46 to 0.69 at a whale. The first form gained nothing in a full-size storm, and the last has not run there.

## The problem

Each committee had an instance of QBFT in each slot, and sent its own sighting and its own mark to each member. A large operator paid for thousands of instances and frames, though nearly all end the same way: on marks, for one value.
At `3fefb753` the engine and the driver took 141 of a whale's 419 µs for a seat's duty, the links 51 and the garbage 57. At an ordinary operator, Ed25519 took 12% of a calm duty. Tuning had [failed twice](cpu-of-a-duty.md), since that code runs from cold caches.

## The options

| Option | Keeps agreement | Verdict |
|---|---|---|
| Sign on the proof: a member gives its partial on f + 1 sightings | **no** | [patch](one-vote-sign-on-the-proof.patch), on `3fefb753`. Not shipped |
| That, with one sighting for each peer and no instance | **no** | [patch](one-vote-sign-on-sightings.patch), on top of the first. Not shipped |
| A mark that counts in every shared committee | **no** | Its sender may have voted for the older head in one of them. A control of `model/ballots` |
| A mark that binds its sender in every shared committee | yes | It holds a member where it has no proof, which loses [lone blocks](two-steps.md). A control too |
| A decision on all n sightings | only if a sighting is a promise | Argued, not built. It saves a quarter of a calm duty's frames, and nothing where a member is late. Every split would then need SECONDs |
| **A ballot, and a frame that names its committees** | yes | Chosen |

### The rival

Its figures are from a quarter of storm on eight cores, in turn on four seeds, and from a whale of 93,888 seats on three.

| | Stressed p50; p99, ms | CPU a duty, ms | Eligible duties missed | The whale's µs for a seat's duty |
|---|---|---|---|---|
| `3fefb753` | 258 to 320; 538 to 597 | 12.4 to 16.1 | 0 | 405 to 462 |
| Sign on the proof | 218 to 274; 433 to 533 | 12.9 to 17.0 | 0 | |
| And no instance | 188 to 235; 417 to 474 | 10.4 to 14.2 | 1, 6, 5 and 3 | 232 to 245 |

It saves a hop: the calculated floor falls from 216 / 516 ms to 117 / 409. Nothing slashable follows, since that rests on the stores. But a signer cannot be released as a marker can, so honest members can sign different values.
Two blocks of one slot then lose the duty with no faulty member, and under Izar a leaf could sign twice. The brief asks for a decided value.

## The design

- **The ballot is the instance's first round, for one value.** It has a few sets of members. A step that does not fit changes nothing: the caller makes an instance of the ballot, and gives the step to that.
  So no member can tell who has an instance, and nothing new bears on agreement but the join. A test holds the ballot and the instance to the same messages on random input.
- **An undecided ballot ends when a mark stops being timely.** Its round timer could not have expired before that.
- **A ballot takes up to f COMMITs without answering.** Otherwise one member, old or lying, would give all its committees an instance.
- **The frame is only a packing.** Each vote names its committee, for 10 to 14 bytes, and each signature comes once. A peer of v0.3.1 gets the frames that it always got, and its own feed a ballot too.
- **A quorum's sightings are not checked.** f + 1 of them are honest and go to everybody, so such a mark has no proof. The signatures are kept, and checked if an instance or an old peer needs the proof.
  An instance counts a bare mark only once it has the proof. Otherwise a liar could mark any value, and cost each empty slot its SECONDs.
- **Only a near committee waits for that quorum,** for a grace, and not again for a member that it has waited for in vain. In a far one the wait is the hop that marks save.

## Measured

Real processes on four cores of a shared machine, `3fefb753` and then `00f89f2b`, on seeds 71, 72 and 73. The second has other people's work too, such as flat seats. A fixed job's time moved by up to a fifth between two runs of a pair, and other tests of ours shared the cores during the first calm and whale pairs.

| | `3fefb753` | Now | Ratio | Target |
|---|---|---|---|---|
| An eighth of calm, 7 slots of 4 s: CPU a duty, ms | 6.3, 5.9, 5.4 | 6.6, 4.5, 4.1 | 1.04, 0.77, 0.75 | 0.7 |
| An eighth of storm, 8 slots of 5 s: the same | 13.6, 14.9, 11.6 | 11.9, 13.1, 13.3 | 0.88, 0.88, 1.14 | 0.6 |
| its stressed p50, ms | 274, 286, 249 | 250, 279, 283 | | 280 at full size |
| its stressed p99, ms | 527, 590, 539 | 520, 540, 536 | | 540 at full size |
| A whale of 24,000 validators and 40 operators, beside a liar: its ms a slot | 351, 603 | 243, 277 | 0.69, 0.46 | 0.33 |
| 32,000 validators in 10 fixed committees: one operator's ms a slot | 138 | 117 | 0.85 | 0.5 |
| Gloas with every duty, a DKG's keys and 30 uneven operators: CPU a duty, ms | 10.3 | 9.4 | 0.91 | |

No run missed an eligible duty or had a wrong head.

Each step by itself, in single runs with counters, for one operator and one slot of an eighth of calm:

| | Ed25519 checks | Frames of votes | Times that a task advanced | CPU a duty from slot 2, ms | The fixed job, µs |
|---|---|---|---|---|---|
| Before | | | | 6.5 | 810 |
| Ballots and shared frames | 12.3 | 48 | 120 | 5.1 | 692 |
| A quorum's sightings unchecked | 6.2 | 53 | 125 | 5.1 | 728 |
| Proofs unchecked too, and ballots at rest | 1.8 | 55 | 73 | 4.6 | 761 |

The wait for a quorum costs 1.2 datagrams of a duty's 31. [convicts](convicts.md) has the whale's steps.

| Whole scenarios in virtual time, one run each | Possible duties, all landed by both | Right heads at `3fefb753` | Now |
|---|---|---|---|
| late-halves | 672 | 440 | 440 |
| far | 1,984 | 1,512 | 1,557 |
| mainnet | 19,264 | 19,036 | **19,027** |

We have not traced those nine heads. Two builds of ours differed by 12 in far.

**A mixed fleet,** as real processes: five operators of `3fefb753`, six that were upgraded in slot 1, and one dead, with aggregates and sync duties. All 1,832 eligible duties landed, and all 1,817 eligible attestations had the right head.

## Wrong guesses, and holes in the first forms

- **That shared frames would help at full size.** An operator with 510 peers shares one committee with a peer in a slot, so it gets as many frames as before. The first form, with ballots and shared frames alone, did not move the CPU of a full-size storm: 21.3, 24.7 and 23.2 ms against 22.7, 22.0 and 23.2, with other changes in it.
- **That a near committee can always wait.** With one member dead and one node late, every duty took a grace longer, and two of the engine's tests said so. Hence the list of tardy members.
- **That the wait could be decided afresh at each step.** One ballot's end changed that list, and so left another with work and no deadline. The simulation's probe found it.
- **That a decided ballot is finished.** It could decide on three marks before it had checked a proof, and then never marked. A liar that marked towards it alone would have delayed the others by seconds. Found by reading.
- The model's first form had 6.6 million states, most of them for a bit that no rule reads. And an instance that forgets its first vote does not break agreement, as we expected: it lets two values be prepared in one round, and no leader can then finish.

## What stands in the way

In an eighth of storm, an operator's slot has 128 steps of the engine, some 100 frames, 10 Ed25519 checks, 3.4 batches of pairings, 8 fsyncs and 4.5 submissions, for 9.5 tasks. That was counted with the first form.
A far committee can wait for none of these to batch, and checks its sightings. Each of its hops is a frame between each pair of members, and at full size no two committees share one. So what is left there is the cost of a frame and a waking, and the pairings, which are a sixth.

At a whale of 1,170 seats a slot, 484 ms were left: 200 of BLS, 131 in the engine and the driver, 71 in links and wakings, and 33 of garbage. Its partials still take a frame for each committee, and its agenda is worked out anew at each of a slot's milestones.

Not begun: the epoch's first slot, an epoch's selections in one batch, registrations, and a ballot for the payload's vote or for a late or empty slot.
