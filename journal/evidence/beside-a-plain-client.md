# Our rewards beside a plain client's, on Prysm

**2027-01-05 · commit bebf1ad · holds**

**Result:** With one member's node 0.3 s ahead of the other three, a vote of ours earned 0.768 of a plain client's at `cfc4093`. It now earns 1.000. Where the nodes get their blocks near the wait's end, it earns 1.021.

## The problem

The pool is paid by the chain, and nothing compared our pay with anybody's. In [the older run on Prysm](interop.md) all operators share one beacon node, so they never disagree.
That run counts votes that were included, and a vote for the wrong head is included too.

## The run

`bin/devnet interop --lags A,B,C,D` starts a private chain of 256 validators, with Prysm v7.1.6, geth v1.17.5 and slots of 3 s.

| Node | Hears the chain | Its validators |
|---|---|---|
| home | first | 128, in Prysm's client |
| 1 to 4 | late by A to D, plus a draw from `--jitter` in each slot | 64 of ours, with one member on each node |
| 2 | | also 32 in Prysm's client, which so shares a member's node |
| 5 | exactly as late as node 2 | 32 in Prysm's client: the measure |

The rewards are the home node's own figures, for every epoch but the first. The limits were set before the first run: 0.99 for both ratios, and every block.

## Results

| Commit | Lags, ms | Our right heads | The plain client's | Our reward, as a ratio | The sharing client's, as a ratio | Our blocks | Exit |
|---|---|---|---|---|---|---|---|
| `cfc4093` | 0, 300, 300, 300 | **11 of 128** | 64 of 64 | **0.7678** | **0.8491** | 6 of 6 | 1 |
| `bebf1ad` | 0, 300, 300, 300 | 192 of 192 | 96 of 96 | 1.0000 | 1.0000 | 18 of 18 | 0 |
| `bebf1ad` | 0, 200, 400, 600 | 192 of 192 | 96 of 96 | 1.0000 | 1.0000 | 18 of 18 | 0 |
| `bebf1ad` | each 0 to 1,100, anew in each slot | 308 of 320 | 141 of 160 | **1.0206** | 1.0000 | 35 of 35 | 0 |

The old operator asked its node for attestation data before the block had come, and Prysm kept that answer for the slot. So it also spoilt the votes of the plain client on that node.
[split-heads.md](../decisions/split-heads.md) has the cure, and the rule that wins the last row.

The sharing client is compared slot by slot, over the slots in which both plain clients voted. Over all of their votes, the last row has 134 right heads against 141: the two had duties in different slots.

## What the harness got wrong first

The first run reported lags of 350 ms for every node, also for the one that should have had none, and its own check passed that.

- **The lag was not ours.** Prysm takes a peer named by `--peer` for a *direct* peer, and keeps it out of its gossip mesh. The home node then only announced its blocks, at a heartbeat of 700 ms.
  The import times gave it away: they fell by 200 ms from slot to slot, and 3,000 mod 700 is 200. The nodes now get their peer through the API.
- **The nodes did not go through the relay,** since all had a block in the same millisecond. A node learns its peer's own address. It may now talk to the relay's address only.
- The check of the imports asked only for *at least* half the lag. It now asks for the lag, to within 150 ms and a quarter of the jitter.

The older run's judge and witness still call their peer by that flag. That probably explains why one of its blocks reached the judge 0.9 s late.

## What it does not show

Any client but Prysm; blocks with blobs on nodes that lag; sync and proposal rewards; more than 320 votes of ours in a run.
