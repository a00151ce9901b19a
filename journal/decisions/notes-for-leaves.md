# A note keeps a process's leaves through a stall

**A process promises to sign in no lane in this slot and the next, but for the duties that it knows. After a stall that ends by then, it still has its leaves.**

## The problem

A stall of over a second may be a resumed snapshot, so it counts as a start, and a start gives up every older leaf. [Regaining them](regained-leaves.md) takes all three other members.
Beside a dead member, one stall of 1.35 s so cost every block for up to 8 epochs: 0 of 34, where plain clients land 75%.

## The options

Blocks of 40 beside a dead member, in virtual time, with trial patches at 3fefb753:

| Form | One stall | Two | Three | Verdict |
|---|---|---|---|---|
| No note | 6 | 6 | 6 | |
| Notes of 16 slots that peers keep, with bookings that outlive a start | 37 | 33 | 13 | A liar can hold a copy back, and a reorg withdraws a booking that an older note has: two uses. A new process writes nothing for 16 slots |
| A reach of two, in memory, and every start waits a slot | 36 | 35 | 34 | Taken, with the changes below |
| A reach of one | | | | It needs no wait and no help from the log, but forgives only a stall within one slot. A pool that v0.3.1 can read has this |
| A reach of R, on disk | | | | It would cure reboots of under R slots ([M1160](../bugs/M1160.md)), and every start would wait R − 1. Not built. R cannot rise once keys are in use, unless the log first shuts this release out too |

[`slashing/notes.go`](../../internal/core/slashing/notes.go) has the rules. The note is no record: a start works out what the promises covered, and the uses stay in the store's memory. So a slot costs the same for any number of keys.

## What differs from the trial

| Change | Why |
|---|---|
| The promise is made as a slot opens, and counts once that slot is confirmed | The trial waited for the next slot, and so lost a duty that was named up to two slots ahead. The nodes' answer to a later request is all that shows that no snapshot lies between |
| A booked block serves for one leaf, and its lane then counts as promised | The trial lost the lane of a key that had proposed in the slot in which the stall began: 3 of its 34 blocks. A snapshot that signs that block too, before it notices, is Byzantine already |
| A duty that was booked in time may be signed in the slot after the start slot | That was the trial's fourth lost block. Any other note on that slot comes from the same memory, and has the booking |
| The wait holds for newborn leaves too | A note then covers a stall across a period's edge |

**A hole that the model found.** Our first form dropped a promise whose slot was never confirmed, once the next slot opened. A snapshot that is taken with the nodes' answer in its queue confirms that slot, while its original is late, drops the promise and signs. A promise now binds until the next start.

## An image of v0.3.1

That release waits for no note. It can start during our stall, regain the leaves by words, and sign in the next slot. So a note reaches that slot only if v0.3.1 cannot pass its start check by then.
It cannot serve a pool whose definition has [version 2 of the log](sealed-plan.md#an-image-of-v031). In a pool that has upgraded, it has no view from three epochs after the first record that it cannot read. It can still pass by its peers' plans in the epoch after its start, so there no note reaches into a new epoch.

## What it costs

- No start signs in a lane in the slot after its start slot, unless it is a stall and knew the duty.
- A proposal that a reorg first names in its own slot, or in the one before, is lost.
- A key whose block falls into the stall loses its lane, since the original may have signed at any leaf. That matters only if the key proposes again in the period. To keep it, the members would have to agree on fewer leaves for each slot.
- A restart has no memory, so a wave of reboots is as before.

### The redrawn proposer

Three of the simulation's first seeds then missed an eligible block that had landed before: a reshuffle named its proposer some 8 s ahead. No rule can land both that block and those after a stall, for a lane with one leaf.
Run 1 is the stall, from slot c into c + 1, beside a dead member. In run 2 the process is saved in c, a reorg makes its key the proposer of c + 1, and it signs with the fourth member and a liar. Then the snapshot and the first branch return, and the fourth member is cut off. The resumed process has the same memory and hears the same in both. If it keeps the leaf in run 1, it uses it twice in run 2.

| Option | Verdict |
|---|---|
| A share of each lane's leaves lies outside every note, for such duties | It moves the loss to lanes with few unused leaves, and a stall then costs that share. The lab's lanes are just wide enough, so there it would lose both kinds of block |
| Promise only beside an absent member | A healthy committee would lose nothing. But a liar that only withholds its word is not absent, and nor is anybody when two members stall at once |
| No note | A stall beside a dead member costs 128 slots of blocks on average |
| **Keep the rule** | Taken. It costs a block or two for each redraw. Since Fulu, proposers are fixed an epoch ahead, so that takes a reorg of over an epoch, which costs far more in votes |

The audit still reports such a block as missed. It is [M2320](../bugs/M2320.md).

## Checks

`model/notes` follows one leaf through snapshots, new processes, v0.3.1 and a gap in the tenure. It holds, and each of its 18 controls gives a leaf two uses. Three of those are a lender's, which signs in a slot that it never confirms. That part came after the code, and found nothing new.
The audit's `WrongLeaf` took only a kill for a start. It now takes each pause that no note can cover too, and refuses a partial in the slot after a restart.

As real processes, one run, the stall of 1.35 s beside a dead member then cost none of 39 blocks. No proposal fell into that stall.
