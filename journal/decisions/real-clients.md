# Gloas with the clients as they are

**2027-01-08 · holds**

**Result:** A committee on any one of five simulated clients crosses Gloas with every duty. No real node was run.

The simulated chain followed the specifications, and the clients do not quite. We read Lighthouse `b31bb4ede9`, Teku `9db6b2fb5`, Nimbus `0608140f3`, Prysm `3721702773` and Grandine `b3b821a4`,
and gave the chain a dialect for each. [docs/beacon-nodes.md](../../internal/eth/beacon/README.md) has the table.

## When a payload vote may go

We voted at 6 s on whatever the node had. With blobs at 7 s all 32 votes were false, and a committee on Prysm, which answers 503 until 9 s, sent none of 14 votes on a withheld payload.

| Option | |
|---|---|
| Always vote at 9 s | Simple, but every good vote is late, and members of the last release have given up by then |
| Vote early whenever the blobs have come | The specification allows it for a late payload. But that member may fall back on the empty vote, which denies the blobs |
| **Vote early only with both claims** | Chosen. The rounds' timers count from 9 s, so a member that has voted early draws nobody out of the first round |

The rounds have the 3 s that they had. A missing block is final at 9 s: asked until the slot's end, a node whose clock is ahead would refuse the slot, and each empty slot would count as a miss.

## What a node has already

A list of each client's words cannot be whole, and can be wrong: Lighthouse's "has already been seen" means *another* block of that slot. So after any refusal we ask the node for the block or the envelope.
A few plain phrases spare that request, and cover a node that is still importing. The event stream could tell of the payload too, but a polled node has none.

## The best bid beside nodes with no builder

There were two holes. A node with no builder answers some 500 ms sooner, and the wait for offers went by the member's own node. And f offers or fewer never barred a block.

| Option for the second | |
|---|---|
| Send the signed bid with the offer | A proof, but a new frame, and so a new version of the links. Its holder can still fail to lead |
| Hand the bid to the other nodes | That gossips a private bid, and gossip drops one with an execution payment |
| **Let the holder lead** | Chosen. No frame changes. A false offer costs rounds once, and is then remembered |

Wrong guesses, each found by a fault test that lost a block:

- That a member which signed the early reveal is worth waiting for. It may have died since, and far committees need that time.
- That a poor block can always be put off. With f false offers, one honest bid was the only block that could pass, and its next turn came too late. A quorum's own blocks must now pass too.
- That the wait for builders is free. With round trips of 280 ms it lost one more block in the sweep below. It is now a round trip shorter.

The sweep is `takeStrayBids` in `internal/core/engine`, for 4 and 7 members, 0 to f bidders, every order of leaders, hops of 20, 50, 90 and 140 ms, and f members dead or lying: 232 runs.
The same four lose their block with and without these rules, all at 140 ms: see [M95](../bugs/M95.md).

[A later attack](../evidence/clients-second-reading.md#the-lone-bid) lost blocks with offers that differ by receiver. Since then the leader decides whether to pass.

## Not done

- Before Gloas the first leader's block still wins. A blinded block proves no value.
- Prysm ignores `prepare_beacon_proposer` under Gloas. If it lacks a slot's preferences, it builds a block that we refuse.
- `devnet interop --gloas-epoch` has never been run: no Prysm with the final Gloas could be built.
  The wallet was run with the client of Prysm v7.1.6, by `--simulated` and `--leave`, which both passed. The private chain was not run again.
