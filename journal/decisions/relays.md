# Operators behind NAT, and operators that move

**2027-01-05 · commit a1d6578 · holds**

**Result:** Every operator that can be called relays for its pool. A relayed link goes through several relays at once, so a dead or lying one costs a vote no time.
A committee that is wholly behind home routers is created, signs, is refreshed and exits. An operator's signed record says where it is, and spreads over any link.

## The problem

Two operators behind NAT never linked. So a committee of four with two such members tolerated no fault, and the pool could not call them, even for an exit.
NAT alone cost `home.yaml` 16 points of its duties ([real packets](real-packets.md)). Two operators that had both moved never linked again, and `doctor` printed "ok" for a shut port.

## Who relays

Only the last option was built. The others have no numbers of ours.

| Option | Against it |
|---|---|
| Punch holes | It fails behind a router that gives each flow a new port, as the lab's does. So it needs a relay as well |
| Relay servers, or the pool's machine | Somebody must run them, and duties would depend on that party |
| **Any operator of the pool that can be called** | A relay may be Byzantine, and it may have a thin uplink |

All operators rank a pool's relays by the same hash. A hidden operator keeps lines to the first twelve that answer.
So any two hidden operators have relays in common, with no directory. An operator that can be called keeps no lines.

## A stream that belongs to no relay

The plain design splices two TCP connections at one relay. When that relay dies or stalls, the link needs a timeout and a new handshake, and a duty has no time for either.
Many links share a relay, so one fault would also hit more than f members of a committee.

So a *tunnel* numbers and acknowledges its own segments. A short segment goes through the two quickest relays at once, and long ones are spread over several.
The link's TLS runs inside the tunnel, unchanged. Each packet also has a tag, since a relay could otherwise break the TLS stream with one false byte.

A relay is ranked only by the other end's acknowledgements of real segments. A ping would not do: a liar can answer pings and drop the rest.

The tests of `internal/base/tunnel` have five relays, in virtual time. A liar drops, delays, alters or repeats packets, or stalls after the opening.

| Liars | The slowest short message | 1 MiB |
|---|---|---|
| the nearest relay | at most 60 ms, with nothing sent again | |
| the nearest four, from the start | 100 ms; 340 ms if they drop only long packets | 100 ms |
| the nearest four, once they are trusted | 340 ms | 100 ms |

The price is that each vote on a relayed link takes the sender's uplink twice. A relay's work is bounded for each key, and for all keys together ([network.md](../../docs/operator.md#network)).

## Whether we can be called

An operator asks four others to call each of its addresses, and counts the calls that arrive. It does not go by their word, so nobody can make a shut port look open.
One caller is not enough, since that one may be in the same house. The asker hears nothing of a failed call, so it cannot explore another operator's network.

## Moves

An operator is its identity key, so a signed record can come from anybody, and needs no guardian. Peers and relays pass new records on.
Of two records, the later *move* holds, and not the higher sequence number. An operator that is back from an old disk may sign a higher number without knowing that it has moved.

## What failed

- **A lost segment made the sender more patient with the next.** Each loss made its relay look slower, and the timers followed. A segment now keeps the patience with which it was sent (3176287).
- **A near relay that dropped only some packets stayed first.** It now comes last for a minute after a drop (28030cb).
- **Slow relays could fill all twelve places.** Four slow lines now count as one, so further relays are tried (78e9479).
- **"A hidden peer will call us" was false** when only our end had lost the link. We now call such a peer through the relays too (a1d6578).

## What is left

- If a pool's first twelve reachable operators all answer pings and relay nothing, all that is left are [the four that came first](../bugs/M30.md), and [two that each minute draws](../bugs/M72.md).
- A relayed link uses no [datagrams](datagrams.md), and no hole is ever punched.
- A relay does not know its own uplink, and sees who speaks to whom.

[The runs](../evidence/real-networks.md) have the figures of whole operators.
