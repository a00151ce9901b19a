# The beacon client, and the chain that it talks to

**2027-01-04 · commit 3344539 · holds**

**Result:** We wrote our own Beacon API client: it links 15 modules, where the library's client links 35. The simulated chain checks signatures only after the deadline, so that it takes no CPU from operators while they are timed.

## Our own client, with the library's types

A devnet runs 600 operators on one machine, and the production binary should stay small enough to audit. So we compared
go-eth2-client's `http` package (v0.30.1) with a client on `net/http`. Each was a small program that links `duty`, reads
genesis, spec and fork schedule from a replay of Prysm's answers, and prints its memory. One thread, three runs each.

| | go-eth2-client/http | ours |
|---|---|---|
| resident memory | 20.2 MiB | 13.0 MiB |
| of that, not shared between processes | 3.0 MiB | 1.0 MiB |
| binary | 24.6 MB | 16.4 MB |
| modules linked | 35 | 15 |
| requests at start | 5 | 4 |

We had guessed that start-up requests would matter. Those requests do not matter. Memory matters a little: 2 MiB a process is 1.2 GiB
for a devnet. The 20 more modules in a program that holds keys decided it. The price was about 800 lines of ours, tested
against Prysm's captured exchanges. We keep the library's block types and SSZ.

## Following the chain

- Timeouts are fractions of a slot, since a devnet's slots can last a second. A request that is silent for 3/4 of a slot
  is dropped and asked again 1/16 later, so a node that hung is current within a slot of its return. Each reopening of the
  event stream refetches all duties and asks for the head.
- A chain with no reorg costs two requests an epoch for duties ([failover.md](failover.md) has the rest). The next epoch's duties are fetched after a slot's deadline, unless that
  epoch starts with the next slot.
- A head event gives the next epoch's proposers no lasting dependent root: the API says to compare with the head block,
  which would mean a request every slot. Since Fulu the proposers are drawn with that epoch's attesters, so we refetch the two lists together.
- A validator may appear twice in one epoch's duties, and the client passes both duties on. After a reorg the validator really is asked twice,
  and whether to sign is the signer's question.

## Clients other than Prysm

Our client had met only Prysm, and had taken three of its habits for the API. We read the other five clients' sources; [beacon-nodes.md](../../internal/eth/beacon/README.md) has the table.

**A quiet stream.** We dropped the event stream after 7/4 of a slot of silence, which worked only because Prysm sends a keep-alive in each slot.
In a test of 8 slots, 4 of them empty and with no keep-alives, that rule opened 4 streams and made 16 requests for duties. The new rule opens 1 and makes 4.

| Option | Verdict |
|---|---|
| A longer limit, over Teku's 30 s | Nimbus and Lodestar send no keep-alive at all, and a dead stream would cost several slots' heads. Not built |
| TCP keep-alives | They show that the kernel lives, and not the node or a proxy's way to it. Not built |
| Subscribe to a busier topic as well | Thousands of events a slot, to learn one bit. Not built |
| **Chosen:** when the stream is quiet, ask the node for its head | One small request each 3/4 of a slot, and only while no block comes. It also finds a stream that sends keep-alives and no heads |

We had assumed that a stream's headers come at once. Lodestar holds them until its first event, so a good answer to that request also counts as the opening.
A new stream does not help behind a proxy that buffers: [late-events](late-events.md) adds polling for that.

**Liveness.** A default Teku refuses it with status 400 and a default Grandine with 500, which both also use for passing failures. So we go by their words.
The pool's node is not its operators', so each member tells the pool, in an optional field of its answer to a survey.
Our first rule called a member blocked unless one node was known to answer. That blamed a member whose spare had only failed for the moment, so now each working node must have refused.

**Headers.** A setting that maps nodes to headers would have needed a flag, a variable and a key in two files, and `init` runs before there is a folder.
So the URL's fragment, which is never sent, names a private file. Every place that takes a URL then takes headers, and none holds the secret.
Go speaks HTTP/2 to an `https` node, and a test showed the retry of an abandoned request going down the same connection. The client now speaks HTTP/1 only.

## The simulated chain verifies after the deadline

The chain stamps a submission as it arrives, parses it and queues it. Signatures are checked once the slot's deadline has
passed, each distinct one once, in batches of 512. So the chain does not compete with the operators while they are timed.
In return, an HTTP 200 from the chain says only that a submission was well formed; the verdict is in `submissions.jsonl`.

One slot, in which 600 clients submit at once over new connections and every member of a committee submits. One run
each, 8 threads, on a machine that was overloaded by other work. Clients and chain shared the process, so the intake
includes the clients' cost.

| Validators a slot | Intake: wall, CPU | Verify, judge, record: wall, CPU |
|---|---|---|
| 1,250 | 0.14 s, 0.44 s | 0.18 s, 0.38 s |
| 31,250 | 0.28 s, 2.1 s | 2.5 s, 6.9 s |

## Where the scenario format left a choice

These are keys and events of the devnet's scenario files, and what the simulated chain makes of them.

- `no_finality` holds the source for each epoch whose first moment lies inside the event.
- `proposal_share` is spread evenly, not drawn, so that a short run has its share.
- `reshuffle` leaves the duties up to its own slot in the node's answers. In an epoch's last slot it only changes the roots.
- The bait `surround` offers a source just one below that of the epoch before, and one lower for each further epoch that it lasts.
  A much older source would be refused even by a store that has lost its latest votes.
- The bait `proposal` announces new roots and offers a new block at each quarter of the deadline.
- A node that is down holds requests, and serves those whose client is still there when the node is back.
