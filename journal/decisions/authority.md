# Who may ask an operator for what

**2027-01-04 · commit 554f668 · partly replaced**

**Since then:** the guardian signs mandates in place of connections, exits need it too, and both keys can be changed. See [pool-log.md](pool-log.md). The part on replays holds.

**Result:** An operator takes requests only on a TLS connection that the pool's key has signed for, so none can be replayed. Every resharing also needs a second key, the guardian, so a stolen pool key cannot move a validator.

**The problem.** An operator must act only for pools that it chose, never on a replayed request, and a stolen pool key must not move a validator to the thief's operators.

## Replays

| Option | |
|---|---|
| Signed requests with serial numbers | The operator must remember the last one, and we assume that any disk can go back in time |
| Signed requests that expire | Rests on clocks, which have given us most of our bugs ([fence.md](fence.md)) |
| **Requests only on a TLS connection that the pool's key has signed for** | Chosen. The signature covers fresh randomness from the operator, so there is nothing to remember |

Only a validator's certificate outlives a connection. An operator that receives the same certificate twice changes nothing.

## A stolen key

| Option | |
|---|---|
| Each former member's owner approves each change | Replacing one operator would need some 500 people to act |
| An offline key admits operators, and the pool key moves shares among those | Three admitted operators out of 600 are then enough for a thief |
| **A second key, the guardian, signs for the same connection** | Chosen. One command, two files, two passwords |

We first meant to let the pool key refresh alone, since no member changes. But whoever leads a resharing chooses who gets a share, and can have half of the members
sign a handover to one new committee and half to another, which stops the validator for good. So every resharing needs the guardian.

Each validator's certificate names both keys, and its withdrawal address must be the one in the pool definition that the operator accepted. So a new pool definition changes nothing for validators that exist.

**What a thief of the pool key can still do:** have validators exit (the stake goes to the pool's address), fill the operators' capacity, and spoil DKGs under way.
That list was longer until the [review](../evidence/key-review.md), and [safety.md](../../docs/safety.md) has all of it.
Exits need only the pool key on purpose, so that a pool that has lost its guardian can still leave.

**Not built:** changing either key, and signing for the guardian on a machine that is offline. These options were weighed on paper; only the chosen ones were built.
