# One vote for each peer and slot

**2027-01-10 · holds**

**Result:** A committee needs no instance of QBFT while its members agree, and a peer gets one frame for all that it shares.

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

Only single runs so far.

## Wrong guesses, and holes in the first forms

- **That shared frames would help at full size.** An operator with 510 peers shares one committee with a peer in a slot, so it gets as many frames as before. The first form, with ballots and shared frames alone, did not move the CPU of a full-size storm: 21.3, 24.7 and 23.2 ms against 22.7, 22.0 and 23.2, with other changes in it.
- **That a near committee can always wait.** With one member dead and one node late, every duty took a grace longer, and two of the engine's tests said so. Hence the list of tardy members.
- **That the wait could be decided afresh at each step.** One ballot's end changed that list, and so left another with work and no deadline. The simulation's probe found it.
- **That a decided ballot is finished.** It could decide on three marks before it had checked a proof, and then never marked. A liar that marked towards it alone would have delayed the others by seconds. Found by reading.
- The model's first form had 6.6 million states, most of them for a bit that no rule reads. And an instance that forgets its first vote does not break agreement, as we expected: it lets two values be prepared in one round, and no leader can then finish.

## What stands in the way

The frames of an operator with many peers.
