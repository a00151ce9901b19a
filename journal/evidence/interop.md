# Running on a real chain

**2027-01-04 · commit d5e9bae · holds**

**Result:** Seven real operators ran 56 validators on a private chain of Prysm and geth for 6 epochs, through kills and an old disk, six of them behind a proxy that answers as Teku does. All 336 attestations and 120 blocks were in the chain, and nobody was slashed. Before the clock was read from the `Date` header, that proxy stopped the chain at genesis.

The simulated chain is our own reading of the specification, so it would share our mistakes. `make interop` puts real operators on a
private Fulu chain of Prysm v7.1.6 and geth v1.17.5, and lets those judge. Prysm was built without its optional `hashtree` library and its web page.

## On v0.4.0

**2027-01-10**, at `c37c2f30`, on Prysm v7.1.6 and geth v1.17.12. `make -j2 interop` ran once on a clean clone, on 11 cores of a busy machine. **It passed whole**, in 29 minutes.

| Part | Result |
|---|---|
| `--simulated` | 96 attestations and 24 blocks, all in time |
| seven operators | 336 of 336 attestations, **112 of 113 blocks**, and 99.5% of sync bits. The lost block was not traced. `splitkey doctor` passed on the real node, and named its wrong default fee recipient |
| `--lags` | 192 votes at 1.0013 of a plain client's reward, and 14 of 14 blocks |
| `--life` | all five commands succeeded, 39 of 39 attestations landed, and the old disks signed nothing |

No judge found a slashing. An earlier run of the seven operators, beside other work on its cores, had **failed** with 330 of 336 attestations.

## With the pool's log on the chain

**2027-01-08**, on Prysm v7.1.6 and geth v1.17.12, on an AMD EPYC whose load average was 70 to 280. No judge found a slashing. **Each part of `make interop` has passed with the chain's log, but not at one commit, and not as one run.**
`--control` was not repeated. These are all the runs that built a chain, in order:

| Run | Commit | Cores | Result |
|---|---|---|---|
| `--life` | | 3, shared | **failed** [two new checks](#a-pools-life), which were at fault |
| seven operators | | 3, shared | **failed**: [84 of 122 blocks](#seven-operators-from-genesis) |
| a shortened `--life` | | 3 | **failed**: the newcomer refused to deal |
| `--life` | `2649ec22` | 5, shared | passed |
| seven operators | `2649ec22` | 5, beside `--life` and all of CI | **failed**: 124 of 126 blocks, and 94.6% of the worst operator's duties |
| `--simulated` | `2649ec22` | 5, shared | passed: 96 attestations and 24 blocks, all in time |
| `--leave` | `2649ec22` | 5, shared | passed with three missed epochs, which is its limit. The harness [started the new client too late](changed-tests.md#the-runs-on-a-real-chain) |
| `--lags` | `2649ec22` | 5, shared | **failed**: each lagging node built a chain of its own. The harness had started them again for the new genesis, and they forgot their peer |
| `--leave --epochs 4`, mended | | 5, shared | passed, with no epoch missed |
| `--life` | `7a19d493` | 5, shared | ended by hand after its replacement, to free the cores. Its four commands had succeeded, with the mended wallet and the log keeper's rest |
| `--lags`, mended | | 5, shared | passed: 192 votes at 1.0000 of a plain client's reward, and 21 of 21 blocks. Each operator missed about 2% of its duties, which this run does not judge |
| seven operators | `3dc77bfb` | 5, beside `--life` | **ended by hand** after some 30 slots, since one operator had missed duties in 19 of them |
| seven operators | `3dc77bfb` | 5 of its own | passed: 336 of 336 attestations, 124 of 124 blocks, and 99.2% of the worst operator's duties |

### A pool's life

The first run of `devnet interop --life --slot 2s` exited 1. Until its epoch 13 it shared its cores with the run of the next section, and finality slipped by three epochs during the import.

    ok      pool deploy    4m10s, or 3.9 epochs; its transactions took [240310 245107] gas, and 0 failed
    ok      pool import    9m38s, or 9.0 epochs; its transactions took [95025 135330 59306] gas, and 0 failed
    ok      pool create    3m9s, or 2.9 epochs; its transactions took [53675 52372] gas, and 0 failed
    ok      pool replace   3m24s, or 3.2 epochs; its transactions took [48991 67290 67440] gas, and 0 failed
    ok      pool stop      6m24s, or 6.0 epochs; its transactions took [51283 49111 32636] gas, and 0 failed
    ok      attestations   39 of 39 (100.0%) of the epochs 16 to 29 are in blocks, but for restarts of all members
    FAILED  old disks      the former members ran alone throughout epoch 22: they did 1340 duties, and the chain has 0 votes
    ok      stop           the stopped key has 0 votes in the epochs 28 to 29, with every member back from before the stop
    FAILED  deposits       the chain has taken 0 of the 2 keys that the members made
    ok      slashing       0 validators slashed, 0 slashings waiting; the slasher examined 1007 attestations and 39 blocks
    ok      pool's status  it succeeds

| Failure | Cause | Change |
|---|---|---|
| old disks | The new check counted duties of every kind. With 64 validators each key is in the sync committee, and a member that is not cleared holds back only what can slash. The logs that we read showed votes and blocks as fenced | **The check is narrower:** it counts attestations and proposals. It now also fails unless each member had such duties |
| deposits | Both reached the beacon chain's queue. prysmctl's genesis for Fulu leaves `deposit_requests_start_index` unset, and Prysm then never takes one from there | The harness sets that field. The check is the same |

With both changes, the run passed:

    ok      pool deploy    4m10s, or 3.9 epochs; its transactions took [240310 245107] gas, and 0 failed
    ok      pool import    6m26s, or 6.0 epochs; its transactions took [95061 135306 59306] gas, and 0 failed
    ok      pool create    3m8s, or 2.9 epochs; its transactions took [53639 52348] gas, and 0 failed
    ok      pool replace   3m18s, or 3.1 epochs; its transactions took [49027 67260 67350] gas, and 0 failed
    ok      pool stop      6m24s, or 6.0 epochs; its transactions took [51319 49135 32636] gas, and 0 failed
    ok      attestations   39 of 39 (100.0%) of the epochs 13 to 26 are in blocks, but for restarts of all members
    ok      old disks      the former members ran alone throughout epoch 19: they signed 0 of their 32 votes and blocks, and the chain has 0 votes
    ok      stop           the stopped key has 0 votes in the epochs 25 to 26, with every member back from before the stop
    ok      deposits       the chain has taken 2 of the 2 keys that the members made
    ok      slashing       0 validators slashed, 0 slashings waiting; the slasher examined 937 attestations and 29 blocks
    ok      pool's status  it succeeds

On that chain, `pool payer --send-to` moved 30 ETH from another folder's account in two transfers, and left 5 gwei. It sent nothing to the deposit contract, which takes no plain transfer, or from an empty account.

A try with slots of 1 s ended at once, since Prysm panics on those.

A shortened variant imported before genesis, and replaced a member in epoch 0. The newcomer refused to deal, and rightly: it takes the previous certificate only if its final log has that switch.
The harness had killed it when it had read the import's mandate from the simulated ledger, and not yet the switch. The import waits only for members.
It then read the switch from geth's head, and geth names no finalised block until epoch 4. Only our harness puts records in a genesis, and each of its runs gives every such operator a seat. So nothing was changed.

An attempt before these built no block: geth now wants code at the contracts of EIP-7002 and EIP-7251, which prysmctl leaves out.

### Seven operators, from genesis

The first `devnet interop` exited 1. It shared its three cores with the run above and with compilers, and the machine's load average was about 150.

| | |
|---|---|
| Held | finality at its best; 334 of 336 attestations; aggregates, payloads and gossip; the exit; the kill and the old disk; the pool's counts and status; the exchange of histories |
| **Failed** | 84 of 122 blocks; 68 of 70 attestations of empty slots; 91.4% of sync bits; 82.7% of the worst operator's duties; one balance in the pool's list |

So records from before genesis work on geth, from its genesis's storage.

| Failure | Cause |
|---|---|
| The balance | The page reads an exiting validator's balance at each head, and the judge takes only those of canonical slots. Both nodes' logs show that block 195 was a head, and was orphaned just as the two were compared. That fits, but the block's state was not kept. The check is unchanged |
| The second run's two blocks | The operators' node had them after 0.26 and 0.51 s. The judge's node had them after 1.07 and 1.75 s, where attesters wait 1 s |
| The operators' duties | Sync contributions, for which a slot of 3 s leaves 1 s. Beside `--life`, the five cores were 98% busy from 2.0 to 2.6 s of each slot. That run's Prysm took 1.3 cores, this run's 0.9, and each operator 0.07 |

With five cores to itself, the same programs passed, with the same limits and slots. The margin is thin: 99.2% of the worst operator's duties, where 99% are needed.
The run at `d5e9bae` missed none. No run has compared the two releases on the same cores.

This run no longer imports a key at its end, since that would wait for finality with over half of the stake stopped. `--life` imports keys with Prysm's history instead.

On a new chain geth has no finalised block until epoch 4. Operators warn meanwhile that they cannot read the log, and `pool deploy` waits.

### A reading of the wallet and the clients

A model that wrote none of them read the contracts, `eth/anchor`, `eth/execution`, `eth/wallet`, `pool/claims` and `pool/sender`. It found no way to slash. No real run met these faults. Each has a test that failed before its fix.

| Fault | Now |
|---|---|
| A node with no receipts made the wallet pay for a copy in every block: 100 in 100 slots. A late receipt cost one | It waits a block, and uses four nonces at most |
| geth counts a pending nonce a moment after it takes the transaction. A second call could then fail as underpriced | The wallet remembers its last nonce |
| While geth indexes, it answers a request for a missing receipt with an error. The wallet then never raised its fees, and gave up | Such a refusal counts as no receipt |
| With just the quoted ether, a dropped transaction was offered again only at prices that the account could not pay, for ever | Offers keep within the balance, and an error names what is missing |
| A node's advice of no tip gave one wei, under what geth's builder takes | The tip is 0.001 gwei at least |
| `pool deploy` did not wait for finality if the node lacked the final state. Nethermind is sure to keep only 64 blocks | It waits until the block that showed the contracts is final |
| The walk to the finalised block began anew after each failure, so a rate limit could keep it from ever ending | It goes on where it was cut off |
| A lying first node could make that walk endless, and so keep an operator from its spares | An operator gives each reading one slot |
| A reorg that made a record its lane's first left it short of gas | A failed call is estimated and sent again, unless it would fail again. A limit that always covers a first record would have the account hold up to four times as much, under Amsterdam |
| A node with no receipts still cost four copies | The wallet looks in the blocks' lists of transactions first |

Requests were held to the source of geth, Besu `bdb9e5c3` and Reth `f14d6ab2`. Of Nethermind and Erigon we read only single files, of differing commits. [execution-nodes.md](../../internal/eth/execution/README.md) has the table.
`eth_getLogs` and the rules of the transaction pools were not read for those four.

Found sound: a claim names its chain and its contract, and a copy of it changes nothing. Whoever deploys first puts the same code there.
Left: a node that hides a transaction from its receipts and from its blocks still costs up to four copies.

`make contracts` passes. It now also holds the twin's storage to geth's.

## On an overloaded machine

After the runs below, `make interop` [passed at `16777d38`](owed-runs.md) on the same machine, ahead of its other work in priority.

**2027-01-06, after the fixes: `make interop` failed twice.** Its seven cores were shared with builds and tests, and the machine's load average was 80 to 180, on 32 cores. Nobody was slashed in any run, and no message was invalid.

| Commit | Run | Attestations | Blocks | The worst operator's duties | Exit |
|---|---|---|---|---|---|
| `3e54f4f5` | `make interop` | **332 of 336** | **111 of 120** | **88.6%** | failed in its second part |
| `9ed84128` | `make interop` | 336 of 336 | **116 of 119** | **95.9%** | failed in its second part |
| `f0be84dc` | the second part | 336 of 336 | 113 of 114 | **86.6%** | 1; the pool's page also said that 8 validators cannot sign |
| `c99aaf23`, before the fixes | the same, at the same time and on the same cores | 336 of 336 | **110 of 114** | **87.9%** | 1 |
| `6ed68d93` | the third part: rewards | 192 of 192, at 1.0000 of a plain client's reward | 22 of 22 | 100% | 0 |
| `6ed68d93` | the second part with `--slot 6s`, which is an easier test, and stands for no pass at 3 s | 336 of 336 | 112 of 112 | 100% | 0 |

The misses that the operators logged were mostly sync contributions. For one lost block, Prysm took 1.07 s to build, of the 1 s that a slot of 3 s allows. The other lost blocks were not traced.
The old release fails alike, so the load is the likely cause.
In the third row, the page went to "cannot sign" 22 times, mostly for a second, while every attestation landed. That was not traced.

## Through a proxy that answers as Teku does

`lab/tekuproxy` gives `sync_distance` 0 in sync, refuses liveness requests and attestation data of a future slot, checks `Host`, and strips keep-alives from the event stream.
Its "hosted" form answers liveness requests, and wants a bearer token. Eight validators are now run by nobody, so that some slots are empty.
Two findings are new, and their limits were set before the first run: 99% of our attestations in empty slots; and 99% of its duties by each unharmed operator, with at most twice the event streams that are needed.

`make interop` at `d5e9bae` exited 0, on a shared machine. Its first part passed too. The faults were those of the next section.

    operator-1, on [Teku], since its last start: 8190 duties done, 0 missed, 0 beacon errors
    operator-2, on [Teku], since its last start: 3088 duties done, 0 missed, 0 beacon errors
    operator-3, on [Teku], since its last start: 11852 duties done, 0 missed, 0 beacon errors
    operator-4, on [hosted Teku], since its last start: 11870 duties done, 0 missed, 0 beacon errors
    operator-5, on [Teku Prysm], since its last start: 11902 duties done, 0 missed, 0 beacon errors
    operator-6, on [Prysm Teku], since its last start: 11956 duties done, 0 missed, 0 beacon errors
    operator-7, on [Prysm], since its last start: 12041 duties done, 0 missed, 0 beacon errors

    ok      finality       epoch 4 is final, of 4 at best
    ok      attestations   336 of 336 (100.0%) of ours are in blocks
    ok      empty slots    9 of 9 (100.0%) of our attestations of slots with no block are in blocks
    ok      blocks         120 of 120 (100.0%) of ours are canonical
    ok      payloads       24 of our blocks have transfers and blobs, with 48 blobs in all; 0 pay someone else
    ok      sync bits      39432 of 39432 (100.0%) of ours are in blocks; 3203 of our contributions passed the judge's checks
    ok      aggregates     ours came in 174 of 174 (100.0%) of our slots; 336 passed the witness's checks
    ok      gossip         the other nodes accepted 43083 messages from ours, and found 0 invalid
    ok      exit           asked of validators [55]; block 85 has that of 55, who is active_exiting
    ok      slashing       0 validators slashed, 0 slashings waiting; the slasher examined 318 attestations and 120 blocks
    ok      operators      all sign at the end, and none has a validator behind its fence
    ok      dialects       each unharmed operator did 100.0% of its duties or more; 8 event streams were opened through Teku, where 8 are needed
    ok      EIP-3076       we imported Prysm's history and it imported ours; each one's export then covers the other's

These were all the other runs with the proxy, in order:

| Commit | Run | Result |
|---|---|---|
| `496cfb8`, with the old clock and no token | 4 epochs | **failed**: no block by slot 4, where the harness gave up, since geth takes no blob on a chain with no block |
| the same, with that error ignored | 4 epochs | **failed**: no block by slot 52. In slot 56, `pool exit` said "the beacon node is in slot 0, but our clock says 56", which ended the run |
| `31eda9a` | 6 epochs | **failed** the exchange of histories; all duties 100%. The harness moved a key that was now among the absent eight, and so had no history. It now moves the last key that Prysm's client runs |
| `ea37148`, with a stale `Date` | 2 epochs | **failed**: 106 of 112 attestations and 61 of 63 blocks, and the same fault of the harness |
| `7c4b6dc` | `make interop` | passed: 336 of 336 attestations, 28 of them in empty slots, and 113 of 113 blocks |
| `d44d0f8`, with a stale `Date` | 2 epochs | passed: 112 of 112 attestations, 63 of 63 blocks, and no false start |
| `d44d0f8` | `make interop` | passed: 336 of 336 attestations, 14 of them in empty slots, and 125 of 125 blocks |

**The stale `Date`.** Lighthouse 5.3's HTTP library keeps that header for a second after making it, on each thread. For two runs the proxy did the same, with 8 caches; that change was not kept.
At `ea37148`, all six operators behind it took a fresh header for a leap of the node's clock, seven times in all, and went on as after a restart. Four did so in slot 1, which lost its block and two attestations.
`6921a7e` allows for a cached header. In slot 2 of that run, Prysm refused its own payload's timestamp.
Four attestations of slot 4 were in no block, though no operator reported a miss of them, and the node had none to aggregate. We did not find the cause, and no other run lost an attestation so.

## The first runs, on Prysm alone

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

- Any client but Prysm: the proxy has only the differences that we read in Teku's source. Nor a doppelganger check through the proxy, or a chain of more than 128 validators. In committees of 4 everyone aggregates, so only sync contributions test the selection.
- Operators with a beacon node each: all seven share one, so they never disagree about the head.
- Keys from a DKG, which need a deposit; builders; Byzantine members; more than two blobs a transaction.
