# A member whose node is silent lends its share

**2027-01-10 · holds**

**Result:** With two of four nodes frozen as each slot begins, 20 of 20 blocks land on real processes, where none did. A snapshot that a prompt node would have shown lends nothing.

## The problem

A member began no slot until its own node had told the time. So two frozen nodes of four, or one beside a dead member, lost every block. Plain clients lose a half, or a quarter.
A member's node is needed only to vote first: the others follow f + 1 votes, and sign what is decided. But the node's answer does two more things.
It keeps a member from acting before the slot, on which each start slot rests. And it shows a resumed snapshot, which may have signed another block in that very slot.

## Options

| Option | Verdict |
|---|---|
| Lend on any frames of f + 1 members | The simulation caught a snapshot that signed before its node had answered |
| The same, after 150 ms of silence: the [study's trial](grey-blocks-trial.patch) | It keeps the written promise, which assumes a node that answers in 100 ms. But today a snapshot of *any* age waits for a slow node, and is then noticed. This one would sign. "The slot has begun" stays true, and its frames can be held back or replayed |
| Compare monotonic clocks with each peer, before and after | It needs no right clock at the peer. But it needs a baseline with every peer before the node hangs: by estimate a tenth more frames, always. Not built |
| Ask whether the slot has *only just* begun | Taken |

A node shows a snapshot by naming a later second than the slot's first, to a request that is sent when the node should have reached the slot. So the lender has a *guarantor* make that request in its place.
Only one of the guarantor's clocks need be right, so both must pass: its wall clock as the question comes, and a fresh reading of its nodes. A right node may be 250 ms behind, so the lender asks that much later.
[`core/lending`](../../internal/core/lending/lending.go) has the rules. `model/lending.pml` adds them to `snapshot.pml`, and keeps its ages: from 1.2 s. Ten controls each break a property. One of them is the wall clock's bound, and another the node's: neither alone is enough.

Under Izar a resumed snapshot could use a leaf twice, also for preferences and auths. So every lent kind takes the same check, in its own slot. The guard has the last word as ever, and a lender gives no word on leaves.

A node that hangs for long lists no proposals. The lender then asks its peers four times an epoch, and takes what f + 1 members of a committee name. A healthy operator sends none of these frames.

## Measured

Virtual time, three continents, one seed, 32 blocks each. At `3fefb753`, the study saw no block land beside two frozen nodes, or in any of the hangs.

| Event | Blocks | Median, ms |
|---|---|---|
| two of four freeze for each slot's first 3.5 s | 32 | 1,512 |
| one does, beside a dead member | 32 | 1,752 |
| two hang for four epochs | 32 | 1,513 |
| one does, beside a dead member | 32 | 1,751 |
| four of seven hang | 31, and 24 of 24 once [envelopes trailed](trailing-envelopes.md) | 1,584 |
| three of four freeze | 0 | |

The study lent no preferences, and 38 of its 48 blocks were self-built. Here 3 of 32 are, as with healthy nodes.

## What it does not cover

- **A snapshot that is taken once the question has left.** A member with a prompt node has the same gap once its node has answered. But a member with a silent node used to sign nothing at all.
- The question must arrive within 500 ms, less any lead of the guarantor's clock. A lender behind a slower uplink lends nothing.
- Attestations. Their source and target must be the member's own node's.
- A member that starts while its node is silent is not placed, and lends nothing.

## Wrong guesses

- That a lender should sign the reveal again in the slot. The others took that for a sign that its node builds, and would have waited for its offer and its turn. It now leaves out a reveal that was whole a slot before, and gives up its own turn at once.
- That a coarse set of wrong clocks was enough for the model. One control held under it, since no error of that set passed both of the guarantor's tests. A wrong clock now shows whatever passes.
