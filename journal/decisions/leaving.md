# How a validator leaves a pool

**2027-01-05 · commit 7958937 · holds**

**Result:** A stop is a resharing to no members, and its certificate's watermark is the owner's EIP-3076 history. Prysm's client took four validators back from a pool with no slashing and no epoch missed.
A member erases a validator that is paid out only if the guardian and all of its own beacon nodes say so. [The runs](../evidence/leaving.md).

**Problem.** A pool could take a key in, and never give it back. The documents even advised destroying the keystore. An exited validator kept its seats for ever, and a pool had one withdrawal address and no top-up.
We knew that from reading the commands against a real pool's first year.

## The stop

| Option | |
|---|---|
| Put the key together again | Not built. It breaks the fourth promise, and would work for generated keys too |
| Stop the operators' signing by an entry, and export each member's slashing store | Not built. A restored store lacks votes, and a member that has missed the entry signs on |
| Put the handovers into the log | Not built. It needs a new version of the entry, and entries of 64 validators |
| **A generation with no members** | Chosen. The handover, its limits, the spreading of certificates, the erasure and the dropped entries all apply as they are |

The stop's sharing follows from the log alone, so any copy of the pool can finish it. The log does not check its digest, because a later version of the sharing would then stop old logs from folding.
So a thief of the hot key can log a false digest. A second mandate for the same generation mends that.

**Two rules of the resharing were wrong for a stop.** We found both by reading, before any test ran. Each now has a switch in the model, and a planted bug.

- A limit with no successors meant "successors unknown", which allows any list. A member that had handed over to nobody could then have handed over to others.
- Any later generation's certificate ended the doppelganger check. A key that the members had seen live elsewhere would have signed until its stop took effect.

**A wrong guess.** We told the owner to import the history into a new client, and then to start it. Prysm refuses to import into a folder with no database, and makes one only when it starts.
An owner who starts it with the keys, just to get that database, signs beside the pool. The document and the command's help now say to start it once with no beacon node.

**Another wrong guess: "one block at the watermark is enough."** We had tried Prysm only with a new database. With an older block in it, Prysm signs in every slot that the history does not list.
[The second review](../evidence/pool-second-review.md) found that, and six more faults of the stop.

## Freeing

A seat costs nothing to get back, and a share cannot be had back. So the two have different guards.

| | Takes | If a node lies |
|---|---|---|
| A member's seat | all of its own nodes | it may take a validator too many, until the node's word changes |
| The mandate | all of the pool's nodes, over f members, and no more than f against | nothing is ordered |
| The erasure | the mandate, and a fresh answer of all of its own nodes | with a wrong mandate too, that member loses its share |

We first asked only for f + 1 members. Then one Byzantine member, and one node that the pool shares with an honest member, would have cost that member's share. So members that deny a withdrawal now count too.
We did not ask for 2f + 1, since a validator whose members have gone could then never be freed.

No rule helps if everybody asks the same node. `pool free` therefore wants two nodes, or `--one-node`.
A freed validator can still exit. Otherwise a thief of the guardian could hide validators from `pool exit --all`, which is the remedy for that theft.

Members wait for `withdrawal_done`, and not for the exit. That one status ends an exit, an EIP-7002 request, a consolidation and a slashing alike.

## Addresses and top-ups

A further address waits for the delay, since a thief could otherwise have new keys made for its own address at once.

Ethereum checks neither the signature nor the address of a top-up. We have the members sign one all the same, so that `splitkey verify` and other tools can check the file.
A signed deposit is dangerous in one case: if it reaches the chain first, it chooses the address. So the log holds a generated key to its first address, and members sign for an imported key only once their nodes know it.

## What is left

- A stopped key cannot come back to its pool, nor to an operator that has held it. Its ticket comes from the key, and an import is generation 0.
- A stop needs 2f + 1 members. While the chain does not finalise, members that have restarted may refuse it, as they refuse a resharing.
- The simulated chain has no queues and no partial withdrawals. No withdrawal was followed on a real chain.
