# No vote waits for a large envelope

**2027-01-10 · holds**

**Result:** Beside one faulty member, all 2,128 blocks land, and 99.86% within 2 s, where 94.9% did. Far committees of seven beside two liars land 280 of 280 self-built blocks, where they landed 269.

## The problem

Under Gloas a self-built block travels with its payload and blobs, and votes waited for all of that. Even a healthy committee took up to 2.4 s. The turns of large blocks are also where [M4](../bugs/M4.md), [M200](../bugs/M200.md) and [M95](../bugs/M95.md) lie.
But the block itself is small, and is due 3 s before its envelope.

## Options

| Option | Blocks | Envelopes |
|---|---|---|
| Votes wait for the whole body | far, beside two that withhold: 71 of 84 | all of those |
| Vote and sign on the block alone: the [study's trial](grey-blocks-trial.patch) | 84 of 84 | 83. With the builder killed as it publishes, 6 of 8, so `TestAnEnvelopeOutlivesTheMemberThatBuiltIt` fails |
| Only the Commit waits | Not built. A round's turn would still depend on the body's size | |
| **Only the partials wait, up to a last call** | 280 of 280 | that test passes unchanged |

The block is the first part of the body, so no frame changes. A member signs once it holds the envelope, or f + 1 others have signed. With no last call that would put the envelope with f + 1 members, as the votes did.
The last call leaves two hops and the node's own time before 2 s. Nodes of 0.8 s therefore wait for no envelope, and land 48 of 48 blocks.

`model/partials` came after the code. Before the last call, no block is signed unless an honest member with a node holds its envelope, among lenders and members of earlier releases too. Each of its seven controls fails.

Only the leader sends its envelope, where every member sent its own large body.

## Measured

`go run ./bench/grey -seed 2 one-faulty far`, in virtual time. "Before" is seed 1, with the [first three changes](grey-blocks.md) of the timer, the parents and the node's status at most. Nothing was tuned on these seeds.

| Suite | Before | Seed 2 | Within 2 s | Seed 3, with all changes of the timer | Within 2 s |
|---|---|---|---|---|---|
| one faulty member, of 38 kinds | 2,127 of 2,128 | 2,128 | 2,125 | 2,128 | 2,128 |
| far, with bids | 279 of 280 | 280 | 243 | 279 | 239 |
| far, self-built | 269 of 280 | 280 | 254 | 280 | 254 |

The one loss was a run's first slot, beside two members that withhold. It was not traced.

## What it costs

A leader that sends its block and keeps the envelope back has that block signed, and the payload's fees are lost. It cannot take them, and could propose an empty payload before. So can a leader that dies before one copy is whole.
That cost 1 payload of those 280, and 0.03% of the income. Members pass such a leader over afterwards, if their nodes have its block without the payload.

## Beside earlier releases

Their members vote only for a whole body, or after f + 1 others, and give a large block long turns. A few new members with short turns would leave them without a quorum.
So envelopes trail only where 2f other members have announced this release. An earlier member's partial does not count among the f + 1, since it waits for nothing.
On real processes, with one and with two members of `3fefb753` among four and a new member killed halfway, 12 of 12 blocks and envelopes landed in each run.

The go-ahead, the last call for it, shortfalls and sending ahead now serve only blocks from before Gloas, such committees, and a block that is large without its envelope.
The study's [patch](grey-blocks-after-gloas.patch) shows what can go once none of those is supported: 385 lines, net. It goes on the study's trial.
