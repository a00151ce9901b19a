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
  is dropped and asked again 1/16 later, so a node that hung is current within a slot of its return. The event stream is
  reopened after 7/4 of a slot of silence, and each reopening refetches all duties and asks for the head.
- A chain with no reorg costs two requests an epoch for duties ([failover.md](failover.md) has the rest). The next epoch's duties are fetched after a slot's deadline, unless that
  epoch starts with the next slot.
- A head event gives the next epoch's proposers no lasting dependent root: the API says to compare with the head block,
  which would mean a request every slot. Since Fulu the proposers are drawn with that epoch's attesters, so we refetch the two lists together.
- A validator may appear twice in one epoch's duties, and the client passes both duties on. After a reorg the validator really is asked twice,
  and whether to sign is the signer's question.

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
