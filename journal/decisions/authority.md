# Who may ask an operator for what

**The problem.** An operator must act only for pools that it chose, never on a replayed request, and a stolen pool key must not move a validator to the thief's operators.

## Replays

| Option | |
|---|---|
| Signed requests with serial numbers | The operator must remember the last one, and we assume that any disk can go back in time |
| Signed requests that expire | Rests on clocks, which have given us most of our bugs ([fence.md](fence.md)) |
| **Requests only on a TLS connection that the pool's key has signed for** | Chosen. The signature covers fresh randomness from the operator, so there is nothing to remember |

What outlives a connection is a certificate, and to hear one twice changes nothing.

## A stolen key

| Option | |
|---|---|
| Each former member's owner approves each change | Replacing one operator would need some 500 people to act |
| An offline key admits operators, and the pool key moves shares among those | Three admitted operators out of 600 are then enough for a thief |
| **A second key, the guardian, signs for the very connection** | Chosen. One command, two files, two passwords |

We first meant to let the pool key refresh alone, since no member changes. But whoever leads a resharing chooses who gets a share, and can have half of the members
release to one heir and half to another, which stops the validator for good. So every resharing needs the guardian.

Each validator's certificate names both keys, and its withdrawal address must be the one in the charter that the operator accepted. So a new charter changes nothing for validators that exist.

**What a thief of the pool key can still do:** have validators exit (the stake goes to the pool's address), fill the operators' capacity, and spoil ceremonies under way.
That list was longer until the [review](key-review.md), and [safety.md](../docs/safety.md) has all of it.
Exits need only the pool key on purpose, so that a pool that has lost its guardian can still leave.

**Not built:** changing either key, and signing for the guardian on a machine that is offline. These options were weighed on paper; only the chosen ones were built.
