# Reading what the chain paid

A pool's accounts need each validator's income for each epoch, to the gwei, and must never show a zero for what a node could not say.
`pool/income` reads it. This rests on the Beacon API v5, the specifications of Electra to Izar, and the rewards code of Prysm, Lighthouse, Teku and Nimbus. Only Prysm was run.

## When to read

An epoch's attestations count until the end of the next epoch. So epoch e is settled once checkpoint e + 2 is final.

| Option | Result |
|---|---|
| Read at the head | a reorg leaves wrong books |
| Read once settled | our first design, and a wrong guess. By default Lighthouse and Teku drop the states before the finalised one, so they would serve no epoch at all |
| Demand an archive node | nothing works by default |
| **Draft early, and confirm once settled** | chosen |

Blocks, sync duties and slashings are drafted in e + 1, and attestations in e + 2. Each draft is a file, pinned to the last block that it depends on.
It is taken only if the final chain has that block. With nodes that prune, a service that is away for over an epoch still leaves a gap, which an archive node fills.

## How nodes say that they lack something

| Client | Answer |
|---|---|
| Lighthouse, Nimbus, Prysm | 404 |
| Teku | 400 "Invalid epoch range" for rewards; 204 where chain data is unavailable |
| Nimbus | 400 "pruned historical state" for old proposers. We then read the state's `proposer_lookahead` |
| Prysm | the texts "cannot retrieve data for slot" and "unknown block" |
| geth | null, or error 4444 |

These become `ErrPruned` only if every node says so. An execution node whose head is before the block is syncing, and has pruned nothing.
A 404 for a slot proves no empty slot, so slots serve only to find a later block, and parents' roots give the chain.
Prysm and Nimbus refuse an unknown index, where Lighthouse gives zeros. So we ask only about validators that the epoch's state lists.

## What the rewards API leaves out

| Sum | How we get it | Rejected |
|---|---|---|
| A slashing's first penalty | the effective balance over the quotient, in the epoch in which the flag appears | |
| The correlation penalty | the balances on both sides of that epoch's end, less all else | the formula needs the whole state |
| Priority fees | receipts | a change of balance has unrelated transfers, and geth keeps 128 blocks of state |
| An MEV builder's payment | the last transaction, if the coinbase is not our fee recipient, and it comes from the coinbase or goes to our fee recipient | relays' word |
| A bid with its payload | its value, and the execution payment as far as transfers show it | the promise itself |
| A bid without its payload | the builder's withdrawal, in the payloads after epoch e + 1 | repeating the quorum needs every effective balance of the chain |

Limits: ether that a contract sends inside a transaction is not seen. A builder that makes our fee recipient the coinbase counts as local.
A test with flat bids showed that a withdrawal does not say which of two equal withheld bids it pays. The recipient's sum is right, and the earlier slot gets it.

Under Izar there is no sync committee, and a validator outside the attesting set owes nothing. In a leak there, one that a node lists with zeros counts as having attested.

## Cost

`go test ./internal/pool/income -run xxx -bench . -benchtime 5x` reads an epoch of 40,000 validators, with 20 sync seats and no blocks, on four cores of an AMD EPYC.
It takes 0.73 to 0.95 s, with the simulated node's own work. Nine requests need a past state, and each block of ours adds one.

Asking for each block's sync rewards would make that forty. A seat earns the same throughout an epoch, so we ask once, and read the other blocks' bits.

## The simulated chain

It notes what lands, and works out the pay only when asked. Noting an epoch of 40,000 attestations took 9.4 to 10.7 ms and 19 MB, and now takes 1.8 to 2.0 ms and 0.7 MB.
Its books and its endpoints share the formulas of pay, and nothing with the reader. Its rewards reach no balance, so only [Prysm](../evidence/books.md) checks us against balances.

Nothing is paid before the first measured epoch, which gave the demo's accounts a gap of 1,000 epochs. We first showed that epoch as every founder's activation, and broke the tests of the watch.
Now only runs of real processes do.
