# One window for all redials

**2027-01-05 · commit fdc3236b · replaced by [one-dialler](one-dialler.md)**

**Result:** An operator runs 16 redials at once, and more only while they bring links quickly. calm.yaml's 600 operators link on one machine of 8 cores in 91 s.

## The problem

Those operators never linked on that machine. And 630 operators on six hosts had 400,000 sockets a host, for 50,000 in use, in a DKG that never ended ([rebalance](../evidence/rebalance.md)).

Each peer had its own timer, and silence earned no back-off for 100 dials. The only shared limit was 64 dials in each 100 ms.
So an operator with 600 silent peers kept hundreds of handshakes going. On a busy machine each then took longer than its deadline, and began again.

## Options

Each figure is one run of calm.yaml on 8 cores. The time counts from the start of the processes. The network needs about 156,000 links.

| Option | All linked after | Calls | |
|---|---|---|---|
| Back off from each silent peer | not built | | Relinking after a partition would take as long as the back-off |
| Wait longer for a slow hello (576e7b5f) | not run alone at this size | | Kept. It does nothing where the connection itself times out |
| A budget: 8 redials a second, and 8 more for each link (f4b5c3d2) | over 235 s, when 444 operators had all links | 2,105,000 | |
| **A window: 16 at once, wider by 2 for each link within the timeout, narrower by 2 otherwise** | **91 s** | **699,000** | |

Wrong guess: we took the rate of failed calls for the cause, and the budget passed its test with 200 silent peers. But an overloaded machine still makes links, and each refilled the budget.
What matters is how many handshakes share a processor. A window bounds that, and a link that comes slowly narrows it.

## What it costs

- **A restart or a move:** nothing. A first try needs no place in the window. Nor does a dial after a refused connection.
- **A partition from up to 16 peers:** nothing.
- **A wider partition:** the window triples with each round of handshakes, so 600 redials take four rounds. In virtual time, with no delay on the network, 200 peers are back within 5 s. We did not time this on real links.
- **Many dead peers:** those with the fewest failures go first. A peer still waits for a free place: up to 2 s, or 6 s if 16 peers take connections and then stall.

First tries still go out all at once, and on a starved machine many are wasted. Commit 59370f2 linked in 77 s, on another machine of that size.
