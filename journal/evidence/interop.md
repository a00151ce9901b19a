# Running on a real chain

**2027-01-04 · commit 30c8510 · holds**

**Result:** Seven real operators ran 56 validators on a private chain of Prysm and geth for 6 epochs, through kills and an old disk. All 336 attestations and 113 blocks were in the chain, and nobody was slashed.

The simulated chain is our own reading of the specification, so it would share our mistakes. `make interop` puts real operators on a
private Fulu chain of Prysm v7.1.6 and geth v1.17.5, and lets those judge. Prysm was built without its optional `hashtree` library and its web page.

## The main run

`make interop` at `f22ca08`, on 32 cores that were shared with other tests (load average at times over 100). It exited 0. Most lines of progress are left out,
and so is its first part, which passed and which [judging-every-duty.md](../decisions/judging-every-duty.md) describes.
In the output, the *judge* and the *witness* are the second and third beacon nodes: see [Who judges](#who-judges).

    7 operators run, and `splitkey pool import` has put 28 keys on committees of 7 and 28 on committees of 4
    Ready 34s before genesis: 6 epochs of 3s slots, with 56 of 128 validators ours
    slot  24: copy the disk of operator-2
    slot  48: kill operator-1
    slot  60: start operator-1 again
    slot  84: exit validator 55
    slot 132: kill operator-2
    slot 132: head 132, finalised epoch 2
    slot 144: start operator-2 from the copy
    slot 164: head 164, finalised epoch 3
    slot 196: head 196, finalised epoch 4
    operator-1, since its last start: 8035 duties done, 0 missed, 0 beacon errors
    operator-2, since its last start: 2914 duties done, 42 missed, 0 beacon errors
    operator-3, since its last start: 11627 duties done, 0 missed, 0 beacon errors
    operator-4, since its last start: 11129 duties done, 0 missed, 0 beacon errors
    operator-5, since its last start: 11203 duties done, 0 missed, 0 beacon errors
    operator-6, since its last start: 11384 duties done, 0 missed, 0 beacon errors
    operator-7, since its last start: 11371 duties done, 0 missed, 0 beacon errors
    Exchanging signing histories with Prysm's client

    ok      finality       epoch 4 is final, of 4 at best
    ok      attestations   336 of 336 (100.0%) of ours are in blocks
    ok      blocks         119 of 119 (100.0%) of ours are canonical
    ok      payloads       24 of our blocks have transfers and blobs, with 48 blobs in all; 0 pay someone else
    ok      sync bits      40128 of 40128 (100.0%) of ours are in blocks; 2936 of our contributions passed the judge's checks
    ok      aggregates     ours came in 171 of 171 (100.0%) of our slots; 336 passed the witness's checks
    ok      gossip         the other nodes accepted 40767 messages from ours, and found 0 invalid
    ok      exit           asked of validators [55]; block 85 has that of 55, who is active_exiting
    ok      slashing       0 validators slashed, 0 slashings waiting; the slasher examined 318 attestations and 122 blocks
    ok      operators      all sign at the end, and none has a validator behind its fence
    ok      EIP-3076       we imported Prysm's history and it imported ours; each one's export then covers the other's

The 42 that operator 2 missed are those of the slot in which it started, which lies behind its fence.

The run was repeated at `98b88c3`, after the last fixes of the reviews, and exited 0 again:

    ok      finality       epoch 4 is final, of 4 at best
    ok      attestations   336 of 336 (100.0%) of ours are in blocks
    ok      blocks         113 of 113 (100.0%) of ours are canonical
    ok      payloads       23 of our blocks have transfers and blobs, with 48 blobs in all; 0 pay someone else
    ok      sync bits      43584 of 43584 (100.0%) of ours are in blocks; 2985 of our contributions passed the judge's checks
    ok      aggregates     ours came in 173 of 173 (100.0%) of our slots; 344 passed the witness's checks
    ok      gossip         the other nodes accepted 43208 messages from ours, and found 0 invalid
    ok      exit           asked of validators [55]; block 85 has that of 55, who is active_exiting
    ok      slashing       0 validators slashed, 0 slashings waiting; the slasher examined 344 attestations and 114 blocks
    ok      operators      all sign at the end, and none has a validator behind its fence
    ok      EIP-3076       we imported Prysm's history and it imported ours; each one's export then covers the other's

## Who judges

We began with one beacon node. It answers 200 to an aggregate or a contribution without checking a signature, so it could not tell
good ones from bad. A node checks what comes by gossip, so the results are read from a second one, which also runs the slasher.

That left aggregates. No block names an aggregator, the node's event comes before its checks, and it drops unchecked any aggregate whose
votes it has already merged by itself. We tried this on one epoch, with Prysm's own client holding our keys:

| | Aggregates checked |
|---|---|
| a second node, with its flags for merging later (they are read as their defaults) | 1, in 29 slots |
| a third node that does not ask for single attestations | 32, in 28 slots |

So there are three beacon nodes. Three figures come from the nodes' metrics, since the Beacon API lacks them: messages accepted, messages found
invalid, and the slasher's work. All else about the chain comes from the API.

The limits were set before the first run with operators, and have not changed: 99% of attestations and of blocks, 95% of sync bits and of
slots with an aggregate, no invalid message, and finality as early as it can be.

**The check can fail.** A unit test spoils each finding in turn. On the real chain we planted a second vote of one validator: the slasher caught it,
and the run failed. An earlier try, a second client with the proposer's key, showed nothing: that client's block always came first, and the other node then built none.

## The other runs

| Run | Result | What it taught |
|---|---|---|
| Prysm's client with our keys (`--control`), 1 epoch | all 100% | the harness works |
| the same, 6 epochs | **failed**: 85.7% of attestations, epoch 2 final | the whole virtual machine stood still, for 66 s and twice for seconds. A run now says so when it happens, and still fails |
| operators with dealt keys, 1 epoch, in the same standstill | **failed**: no attestation, 10 of 31 blocks, nobody slashed | all seven fenced themselves at once and sat out the epoch, as [safety.md](../../docs/safety.md) says. Prysm's client just went on |
| first with the product's commands, 1 epoch | **failed** the exchange of histories; all duties 100% | the harness had left `pools/` out of the old disk |
| that mended, 1 epoch | all 100% | |
| 6 epochs at `4b97ae9` | passed, with 114 of 115 blocks | the operators' node had that block, with two blobs, 0.5 s into the slot. The judging node had it at 1.4 s, and the next proposer replaced it as late |
| 2 s slots, 1 epoch | **failed**: 29 of 31 blocks | the busy node took up to 0.6 s to build the first block, of the 0.67 s allowed. In the next slot it refused its own payload's timestamp |
| 5 epochs, with commands by hand | passed: 280 of 280 attestations, 114 of 114 blocks, 99.4% of sync bits | 10 validators moved between committees of 4 and 7, and 6 were refreshed, at no cost; the old disk was from before their handover. A key that Prysm's client was running was imported, seen live by the doppelganger check, and refused |
| 1 epoch at `4666629`, after the review of the DKG | all 100% | |

No run found an incompatibility in the operator.

Our first check of the imported history proved nothing: an ordinary export covers all that could have been signed by now, whatever was
imported. The check now reads the export of the disk alone.

## Choices

- **3 s slots.** Six epochs take ten minutes. A proposal then has 1 s where Ethereum gives 4, so a busy machine can fail a run; `--slot` lengthens them.
- **No geth library.** geth does the KZG work when asked to fill in a transaction, and a test account can sign with an ECDSA nonce of 1, which is plain arithmetic.

## What it does not show

- Any client but Prysm, or a chain of more than 128 validators. In committees of 4 everyone aggregates, so only sync contributions test the selection.
- Operators with a beacon node each: all seven share one, so they never disagree about the head.
- Keys from a DKG, which need a deposit; builders; Byzantine members; more than two blobs a transaction.
