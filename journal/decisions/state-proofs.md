# An operator proves a pool's log against its beacon node

## The problem

An operator believed its execution node. One node that three members of four shared could make up a finalised branch with no switch, and restored members then signed beside their successors ([S1342](../bugs/S1342.md)). No rule among the members can help, so the evidence must come from outside that node. Each operator has a beacon node already.

## The design

1. The execution node names its head and its finalised block, as before.
2. One beacon node names its finalised slot, and then a payload that it has validated.
3. The execution node gives that block's header, which must hash to the payload's name. That authenticates the state root, the number and the time.
4. It proves the lane's two slots under that root, with `eth_getProof`.
5. The word covers each record and its time. So the final records are those up to the least of three times: both nodes' finalised blocks, and the proved block.

No old state is needed. A view from a busy head also needs the beacon node's word on the block from which the count begins, or a liar could call a sparse fork busy.

## Options

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Where does the state root come from? | The execution header, hashed | The payload's own field: Gloas has it only in the envelope, with all transactions. That would be two paths, and a large answer. The price is that a fork which adds a field to the header needs a release, as its duties do |
| Which payload, under Gloas? | The one on which the bid builds. For the head alone also its own, once the node serves that envelope and is not optimistic (`anyImported` shows why for no other) | The bid's own. **That was the first idea, and it is unsound:** a builder can bid with the hash of a header that has any state root, and withhold the payload. Nobody then validates it. The model's `takesOwnBid` shows that |
| Is the finalised block's payload final, under Gloas? | No, only the earlier ones | Its child may build on the payload before (`ownPayloadFinal`) |
| Whose finality? | The lesser of both nodes' | The beacon node's alone saves a request, but then a beacon node alone could mislead. With the lesser, the change only adds conditions |
| Which beacon node? | The first that answers, for both words | Any that agrees with the execution node: a liar could choose. Finality from one and the head from another: a fork's records become final (`finalityOfOthers`) |
| A proof at the finalised block too? | No | It is 64 to 95 blocks old. Reth serves none by default, so a fallback is needed, and a liar would force that |
| How is a busy head counted? | One more block, which the beacon node names by its slot | A walk of some 48 hashed headers for each head needs no beacon node, but outlasts our patience on a hosted node |
| A node that refuses proofs? | The log is unread | To believe it then is the bug again |
| Before a private network's genesis? | Records of time 0 count unproved, if the beacon node says that there is no genesis, or we know none, or our clock is before it | There is no beacon chain to ask. Such records reach no epoch |

## What it costs

| | Before | After |
|---|---|---|
| Requests for a new head | 2 blocks, 2 calls | 2 blocks, 1 proof, 1 beacon block. Under Gloas, 1 envelope more, or 1 block |
| and for a new final block | 2 calls | 1 beacon header |
| A lane at rest, in most slots | 1 call | the same. It is unproved, and can only put a reading off, by 16 slots at most |
| An idle operator's requests in a slot, of a budget of 2.9 | not measured | 2.73 |

In duties, nothing while both nodes are well. While no beacon node answers, the log is unread too: such a member did no duty anyway, but now gives no fresh view to a peer that restarts, and signs no exit. Reth's default window of proofs is zero blocks, so it needs a flag.

## What was run

- `model/proofs` searches all chains of four slots, with and without Gloas. No reading is wrong, and each of eight controls fails. It has no empty slots, and no busy heads.
- `contracts/twin` holds the header's hash and the verifier to go-ethereum v1.17, under Osaka and Amsterdam, and the simulated chain's trie to its trie.
- `devnet interop --life --slot 2s`, on Prysm v7.1.6 and geth v1.17.12, with three shared cores: five operators read the log by proofs through a deployment, an import and a creation, and the four imported keys then voted. No reading failed once the contracts were final. The run was ended by hand there, before its replacement and its stop. Its build still asked for the head's header.
- On that chain, `splitkey doctor` met a proxy before geth. It refused a proof from 100 blocks earlier, that proof beside its own state root under the true hash, and a refusal. The honest proof had 2 KB, and took 1.7 ms. One from mainnet is longer. No real node has run Gloas.

## Wrong guesses

- The first form knew only the payload before the head's, and took that for a slot's delay. But before empty slots the start's epoch then showed no block, so restarted members had no view: `all-duties-across-izar` landed 198 of 212 possible duties.
- The first form asked for the beacon head's header and then its block. A test that counts requests for headers failed, so it now asks for the block alone, except in a fork's first epoch and under Izar.
- The simulated chain could not simply hash its headers. Without `own_blocks`, one of our proposals lands after the ledger has built that slot's block, and changes whom it pays. So a block that is asked for by its hash, an epoch later, shows the late payee, as the accounts need.

## Left

A pool's commands still read the log, and the claims, on one execution node's word, with [the check against stale state](../bugs/S1340.md). No signature of a duty rests on that reading.
