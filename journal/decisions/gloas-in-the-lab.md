# Gloas in the lab

**2027-01-05 · commit d6756e1 · holds**

**Result:** The simulated chain, the audit and the simulation do Gloas. The product crosses the fork in all 80 fault
scenarios that were run with it. A liar that wants the fees cost the pool 16% of them, and 4.6% of its blocks, before
the product had any defence but the fee recipient's check.

No real node that runs here speaks the final Gloas. So the lab is the only judge, and it must not share a mistake with
the product. The two were written apart, each from the specifications:

| Source | Version |
|---|---|
| `ethereum/consensus-specs` | `a08d8a6` |
| `ethereum/beacon-APIs` | `7a58b5a`, and its pull request 630 |
| `ethereum/builder-specs` | `78a5546` |
| `attestantio/go-eth2-client`, for the builder configuration, which is newer than those | v0.30.1 |

## Whose formulas?

`lab/ethspec` hashes the aggregate, the bid, the payload attestation, the preferences and the auth with a
Merkleization of its own. It leaves the block and the envelope to the library, which the product uses too.
All seven match the published sample roots, and the signatures that a real node accepted verify under the lab's domains.
The node's JSON answers are held to the Beacon API's OpenAPI files.

The two readings differed once. The builder specification that we have puts a builder's URL in an auth.
The product sends the host's name, after a later edition. The lab's builders take either, so the lab does not settle it.

## What is the pool's income held against?

The aim is 98% of what the median honest member was offered. Only the second of these was built.

| The offer is | |
|---|---|
| what each node answered | a product that loses its preferences is offered nothing, and then earns 100% of that |
| the most that each node could have answered under the policy | the chain works it out, so a bad request shows as a loss |

Each offer is taken at the moment of the member's first request, since bids rise.
With no liar, and bids up to 5% apart, 255 blocks earned 99.74% of the mark. So the mark leaves an honest leader room.

## What does a real node do that a friendly lab would not?

[The guide](../../docs/testing.md) lists it. These matter most:

- Preferences sign the dependent root of the duties' second version. The first version's root looks just as good.
- A builder that refuses an auth says nothing. The block is merely worth less.
- A node refuses an envelope until it has the block.
- A bid's signature, and its builder's stake, make a block valid or not. A member that checks only the bid's fields
  signs an invalid block.
- A payload's block hash covers its fee recipient. A member that does not check that hash can be shown a false payload.

## What it found

| Run | Result |
|---|---|
| `scenarios/gloas.yaml`, in virtual time | every eligible duty of every kind landed, in 20 runs of 20 |
| the fault scenarios with `gloas_epoch: 1`, in virtual time | 80 passed. Three are about processor time, and were skipped. Those with real packets or another fork were left out |
| `scenarios/tiny.yaml` with `gloas_epoch: 1`, as real processes | exit 0 |
| `scenarios/split-payloads.yaml` | 920 of 920 payload attestations landed. On each member's own view, 754 could have: 82% |
| `scenarios/take-fees.yaml`, at `3287e14` | no block paid anybody else. 1,007 of 1,056 landed, and 112 of 138 envelopes. The pool earned 83.94% |
| 1,356 seeds from 9,000,000,000 | nothing slashable. Two missed a payload attestation: seeds 409 and 555 of the range |

The figure for one's own view counts a liar as signing nothing, and has every member look at the payload's deadline.

In `take-fees.yaml` the blocks that were lost had a forged bid, or one above their builder's stake.

In the two seeds, one member is on a fork. Another, whose healthy clock is ahead, asks its node before the payload is
there, and keeps that answer. The other two have the payload, and the committee agreed on neither vote.
The product was mended since: at `3e47253` the range's first 800 seeds pass.

## Wrong guesses

- The lab's nodes used to keep a dependent root of their own for ever after a `fork` or a `bait`. That was harmless while
  nobody signed it. Under Gloas such a node returns to the true root.
  The first cure gave a baited node the true root after a reshuffle, so the bait's end went unannounced.
  Seed 191 of the range showed it, as a missed attestation.
- The simulation's check on disagreement failed 30 of the first 136 seeds. Preferences have no consensus, and members
  on different branches rightly sign different dependent roots. The check now compares their other fields.

## Not built

- The liar made no false reports of bids, and the scenario had no least bid. Both came with [the defence](fees.md).
- The chain does not check a block's state root or parent, and has no fork choice: a node counts a payload as present
  as soon as it has it.
