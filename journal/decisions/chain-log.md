# Ethereum orders the pool's log

## The problem

Six known issues could slash: S21, S26, S28, S31, S54 and S128. Each came down to the log's voters having disks that can be restored.
Fix after fix grew around that vote (tellings, excuses, takeovers, dropped entries), and each had a way round. The finalised chain is the one store that no restore rolls back.

This file has the choices of the layer that carries records: the contracts, the record's format, the execution client, the wallet and the simulated chain.
The rules of switches and starts are searched in `model/chainlog`.

## What goes on the chain

| Option | Verdict |
|---|---|
| Compare-and-swap on a height and a hash | A thief anchors a hash and withholds the body. Members that wait for it stop at their next restart. If the guardian voids it, restored members that had acted on it slash. Both were searched |
| A contract that checks writers | The EVM lacks Ed25519, so it needs a second guardian, in Solidity |
| Plain transactions, or the Beacon API alone | No stored word shows that a list of entries is complete |
| **Whole entries in events, and a hash chain in storage** | Chosen. One `eth_call` authenticates any copy, so history expiry costs nothing while one operator has the records |

## Changes to the first draft

| Draft | Now | Why |
|---|---|---|
| A seal of any length | at most 16 KiB | Every reader must keep every seal to verify the word. For 0.8 ETH a stranger could have written a seal of 1 MiB that no message between operators carries. 16 KiB holds an ML-DSA or XMSS key and signature |
| The contract keeps a word and a block number | also a count, in the block number's slot | A reader knows how many records it lacks, and a lying peer cannot feed it an endless list |
| The event names the previous block | also the previous word | A reader walks back from the tip, and verifies each answer as it comes. So it can take new records from its node and old ones from a peer |
| A seal covers the chain id | it covers the lane and the body's hash | The lane hashes the pool's id, which hashes the network. The chain spec is signed and closed, and has no chain id. An id from a beacon node, or from a built-in list that grows, would let two readers fold differently. The price: after a chain split, a record can be copied to the other branch |
| The node's chain id is the chain spec's | built in for public networks, else the beacon node's | the same |
| Claims are read one by one | `claimsOf` reads a list | 40,000 keys take 40 calls |

The bytecode has no metadata hash, since its hash is its address: a new comment must not move the contract.
Deployment goes through the deterministic deployment proxy, which geth also puts in its development genesis. A keyless transaction of our own was the other way, but it fixes a gas limit for good, and Amsterdam raises a deployment's gas sixfold.

## Block time on a test network

Block times are whole seconds, and test networks have slots down to a fraction of one. A record's epoch and a block's reach must follow from the time alone.

| Option | Verdict |
|---|---|
| Round the slot's start down | Two blocks share a time, and a reach can claim an epoch that a later block still adds to |
| One block a second | Blocks lose their tie to slots, and a busy head needs a second rule |
| **Count each slot as the next whole number of seconds** | Chosen. It is Ethereum's own formula wherever a slot is whole seconds. `anchor.Clock` turns it back into real time |

## Gas

Measured by `make contracts`, on go-ethereum v1.17.12's simulated backend, with random bytes and a seal of 97 bytes. Each record also burns 0.0001 ETH.

| Call | Osaka | Amsterdam |
|---|---|---|
| deploy both contracts | 485,417 | 3,124,457 |
| a lane's first record, of 400 bytes | 85,279 | 261,319 |
| a later one | 51,067 | 66,312 |
| the largest record | 2,642,760 | 4,238,088 |
| one new claim | 50,084 | 132,104 |
| 64 new claims | 1,840,377 | 7,467,657 |

A transaction may have 16,777,216.

## The wallet

It keeps nothing on disk. The log counts a body once, so a command that was killed sends again what the lane lacks.

Wrong guess: a call that waits behind a killed command's underpriced transaction can take over that nonce. It then landed twice, since its own first transaction was next in line.
Now the wallet cancels the stuck nonce with a transfer to itself. So the account should not be one whose other transactions may wait for long.

RLP and the ABI are written here, in about 150 lines. go-ethereum is under the LGPL, and the programs are linked statically.
Each decoder encodes its result again and compares, so it takes one form only. `contracts/twin` holds both to go-ethereum.

## The simulated chain

| Option | Verdict |
|---|---|
| geth beside every test | `make demo` and `make test` would need it, and it cannot run in virtual time |
| An EVM in the lab | the same licence, and a long build for each test |
| **A Go twin, held to the bytecode in a module of its own** | Chosen. 240 drawn transactions on each of two forks gave the same status, events and state |

The twin takes only the ABI encoding that we write, and its gas is approximate. Every beacon block has its payload there: a withheld payload under Gloas is not simulated.

Its switches are off by default, and each shows one rule:

| Switch | Shows |
|---|---|
| `Undeployed` | the deployment, and that an empty answer is no empty lane |
| `Down`, `ChainID` | that a node shows its chain again after each loss of contact |
| `Lag`, `StuckAt` | that a stale reading clears no start |
| `NoHistory` | that omitted events are noticed, and that peers can stand in |
| `CountsLate`, `Indexing`, `NoReceipts`, `EmptyBlocks`, `AdvisesNoTip` | that the wallet gets on with [what real nodes answer](../evidence/interop.md#a-reading-of-the-wallet-and-the-clients) |
| `ForkAfter`, `Sparse`, `Finalizes` | a fork that finality has left, busy or not, and a node that lies |

## The operator's reading

| Question | Choice | Why not the other |
|---|---|---|
| How views travel | frames on the links, with a nonce for each start | A call to each peer would double the handshakes of a mass restart, which already costs most. The price is version 11 of the links |
| A node contradicts our final records | keep them, and give no view until a node agrees | To follow the node lets one lie erase a stop from a sound disk. To go on by the disk lets one past lie deceive for good, and in silence |
| A block lies ahead of our clock | refuse it | Its reach would give views of starts that have yet to come |
| A save fails | keep the records in memory, and try again | All of them can be fetched again |
| The room of a log, with several pools | 1,024 MiB, up from 128 | One stolen hot key may write 256 MiB. A full log could not read the record that replaces that key |
| Whose plans stand for views in a migration | only those of peers whose link is of the old version | A member on the new release that has missed a handover plans on, so its plan says nothing of the log |
| No execution node serves | a warning, in the status and in the doctor | Duties go on, so the operator is ready |
