# A late node is handed the block

**Problem.** In storm, nearly half of the last tenth of operators wait for a node that has the block 300 ms late: see [where the time goes](../evidence/where-the-time-goes.md). A committee with too few timely nodes has no f + 1 sightings, so no rule of agreement can help it. By calculation the floor of the stressed p99 is 516 ms, and 331 if a handed block is imported in 100 ms.

**Decision.** A member that hears a sighting before its own node has the block asks that fellow for the block, and publishes it to its node. No rule of signing changes: only the node's head event moves a vote.

## On real Prysm

`devnet interop --epochs 3 --slot 4s --lags 0s,1s,1s,1s`, with Prysm v7.1.6 under Fulu, on a machine that was busy with other work. Each lagging node hears the chain through a relay that holds it for a second. One run.

| Node | Has the block after the home node, at the median | Votes paid for the head |
|---|---|---|
| Three members' | **40 ms** | ours: 128 of 128 |
| A plain client's, with the same lag | 1,000 ms | 62 of 64 |
| A plain client's on a member's node | 40 ms | 64 of 64 |

Two operators each counted 83 errors of their nodes, one of them on the node with no lag. None missed a duty or logged a warning of it, and we have not traced them.
Those blocks are nearly empty. No real node has been handed a block of mainnet's size, or one under Gloas.

## Who checks the block

Prysm passes a published block on before it looks at it, unless it is asked to validate first. A liar could then have our node blamed by its peers.

| Option | Verdict |
|---|---|
| We hash the block, and check its proposer's signature | Not built. It needs each fork's types, the proposer's key, and leanXMSS after Izar, all to repeat what the node does anyway |
| f + 1 fellows must send the same bytes | Not built. With f + 1 sightings the member follows without its node, so it would help only where no help is needed |
| **The node validates before it passes on** | `broadcast_validation=gossip` is a known parent and a signature. Before Gloas we ask for `consensus`, since older releases of Prysm ignore less |

We send only a block that we have asked for, of the present slot and on our node's head. A fellow whose block is refused is not asked for 256 slots, so a liar costs the node one check of a signature in that time.
A fellow's questions cost our node one request a slot, and our uplink 1 MiB.

## When not to ask

[the-rush](the-rush.md#one-fellow-sends-the-block) has since changed these numbers.

A node that imports slowly gains nothing, and a healthy one is often overtaken by a few milliseconds. One number, the patience, says how long after a sighting we ask. Success sets it to zero, a try in vain raises it, and it falls by a sixteenth in each slot that does not need it.
The first form also asked at most three fellows, so three silent liars of different committees could shut the help off. And a node that was slow over a handed block lost our trust. A tester found both.
A slow node is asked for in 7 of 64 slots, and handed 3 blocks. An early form kept the patience when gossip had overtaken the answer, and asked in 53.

## Limits

- Before Gloas a node takes a block only with its blobs, and we pass none on. So on mainnet this begins with Gloas.
- A fellow of v0.3.1 serves nothing.
- A block on another parent than our node's head is left to gossip. So a node that lags by whole slots is not helped.
- The lab's blocks are made up, and its nodes know a true one by having served it.
