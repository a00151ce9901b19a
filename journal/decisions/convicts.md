# Pairings beside a liar, and a busy operator's beat

**2027-01-10 · holds**

**Result:** Beside a member that keeps sending bad partials, a collector makes one pairing a slot, where it made one for each duty. A busy operator makes a quarter of the fsyncs, and half the batches of pairings.
[one-vote](one-vote.md#measured) has the sum of the gains.

## The problem

With [ballots](one-vote.md), pairings were a third of the work of a whale that sits beside a liar in most committees: 190 of 580 ms a slot, for 1,170 seats on two of four busy cores.
Each signature cost some 330 µs: a key to decompress, a subgroup check, two multiplications by a random weight, and its share of a pairing.

We had thought that a busy operator's queues make batches by themselves. But one that keeps up takes each job as it comes: it made 81 fsyncs, 75 batches of pairings and 43 submissions in a slot.

## The options

| Option | Verdict |
|---|---|
| **Sign, check and submit on a beat** of half a grace, above 64 tasks | Chosen. 20 fsyncs, 37 batches and 30 submissions. It adds a quarter of a grace to each of the three steps, on average. The whale's slot went from 612 to 581 ms, in one run each |
| **A member that has been caught in this slot is one of the f** | Chosen. 576 checked signatures became 311, and 581 ms became 484, in one run each, with less garbage from other work in the second. The rest had been checked before the liar's partials came |
| A suspect of the last 64 slots is one of the f | It may have been mended, and another member may lie now. A mutant does that, and submits a bad signature |
| Submit with no check, and let the beacon node verify | It would end all pairings, a sixth of a storm's CPU. But one liar could then have us hand our node bad signatures, and a node that publishes before it verifies would lose its peers |
| Weights of 32 bits, and the multiplications in lanes | Argued, not built. By the profile it would halve a check, and it would also help beside a member that is dead |
| Divide faster | Of four members, only the partials at 1, 2 and 4 need a division. By the curve's endomorphism it would cost about two thirds as much. Not built. Where a partial is to spare, neighbours are now taken, which need none |

## The rule

[All n partials](checking-partials.md) need no pairing, since 2f + 1 of them are true. If k members are known to be faulty, the other n − k hold at most f − k liars, so it is enough that their partials lie on one polynomial.
A member is known to be faulty if its partial has failed a pairing in the present slot, on the root and the share that it claimed, and not just after a resharing. A collector checks a suspect's fourth partial of a slot by itself, so an operator with few duties pays nothing.

The equations catch points of small order as before. Their weights have no prime factor over 11, so a committee of 13 keeps its pairings.

## What it costs

- With more than f members sending bad partials, a collector can submit a signature that its node refuses, and miss a duty that one liar's good partial would have saved. That used to take liars that collude. Blocks and registrations keep their pairings.
- It does nothing beside a member that is dead or silent, which a liar can choose to be.
