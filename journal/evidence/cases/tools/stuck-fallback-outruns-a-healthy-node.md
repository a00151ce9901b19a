# A fallback that is known to be stuck decides the vote when the healthy first node takes over 250 ms

Kind: missed duties, from ordinary faults. At aa96a0e9.

**Promise.** P40, docs/safety.md#beacon-nodes: "While the first node is healthy, a fallback node's wrong answers cost no duty". docs/operator.md defines healthy as in sync, with its execution client, and a head at most three slots old. Also B11.

**Trigger.** Alice's fallback has lost its execution client: it says `el_offline`, and its head is epochs old. Her status warns of that. Her first node is healthy, and takes a thirtieth of a slot (400 ms of 12 s) over `attestation_data`. Dave is dead.

**Result.** 32 of 32 attestations are missed, for as long as that lasts. Her validators are `fenced`, duties are "refused: signing it could have been slashable", and the status says that the chain does not finalise, and points to a vouch. With the same slow first node and no fallback (`--control`), 0 of 32 are missed.

| Run | Missed |
|---|---|
| as above, with slots of 4 s, and with `SLOT=12` | 32 of 32, each |
| `--control`: no fallback | 0 of 32 |
| `--sound-fallback` | 0 of 32 |
| `--all`: nobody dead, and all four have such nodes | 28 of 32 |
| `SLOTS=4 --all --first-slot`: slow only as an epoch begins | 8 of 32 |

The stuck node is a proxy that announces no block, and names its old head and source.

**Cause (read).** `askForVote` goes through `ask`, whose `hedged` has no patience: after `hedgeDelay` it takes the first answer of any node. `fetch` checks only `checkSyncIn`, which a node with an old head or no execution client passes. So the stale source and target become the member's own. `hedged` then calls `markOvertaken` on the healthy node, which ranks it at -1, under the stuck one, and takes it out of `passedOver`. `askOfState` has the missing rule (`seemsStuck`), but votes, sync messages and duties do not use it.

**Fix to try.** Keep back the answer of a node with an old head or no execution client while a healthy node may still answer, and let no such node overtake one.
