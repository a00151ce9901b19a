# Gloas: rules that belong to a fork

**2027-01-05 · commit ad25a78 · holds**

**Result:** An operator crosses into Gloas with no restart, and does each of its duties. With payloads that come around their deadline, 2,976 of 2,976 payload attestations landed. Signing one's own view would have landed 74 to 92%.

[docs/gloas.md](../../docs/architecture.md) says what the product does.

## What was read

| Source | Commit | Date |
|---|---|---|
| ethereum/consensus-specs | `a08d8a6` | 2026-08-07 |
| ethereum/beacon-APIs, and its pull request 630 | `7a58b5a`, `adc1ae1` | 2026-07-17, 2026-07-22 |
| ethereum/builder-specs | `78a5546` | 2026-06-12 |
| ssvlabs/SIPs, pull request 94 | `bd1e3e4` | 2026-05-18 |

These hashes are of those repositories. They were the newest copies that we could get, and clients have moved on in two places:

- **The request for a block.** The Beacon API has a GET, and pull request 630 a POST with a list of builders. go-eth2-client v0.30.1 posts a `BuilderConfig`. We follow the library.
- **A builder auth's data.** The builder specification of June has the builder's URL. Vero's source has the URL's host name, and notes of another project give that as the specification's default. We sign the host name. A wrong guess would cost the bids of directly asked builders.

## The problem

Three assumptions ended with this fork: one set of deadlines for a process's life, codecs that take no fork, and an index of 0.
The worst trap is silent. A Gloas aggregate decodes as an Electra one with no error, and then has the wrong root.

## Times

| Option | For | Against |
|---|---|---|
| Gloas's times as new fields of the chain spec | follows a test network with other times | the chain spec is signed into every pool's id, so no existing pool could gain them |
| The node's `*_BPS_GLOAS` | no constant of ours | a node's word would set deadlines. Prysm's draft names another payload deadline |
| **A share of the earlier times, in the fork's rules** | one rule also covers an operator's own `deadline` and a pool's wait | a network that changes only Gloas's times needs a new build |

The short pauses of `timing.go` do not shrink.

On mainnet, Sepolia and Hoodi, a node could only add forks that we did not sign for. That would have stopped this build at Gloas, whose epochs it does not know.
A node may now date a fork whose rules we know. A wrong date costs duties and no stake, since the slashing store ignores forks.

## Codecs

The obvious way is a fork argument to `ParseValue` and `ParseMessage`. But frames are decoded with no chain at hand.
Worse, two members that differ on the fork would agree on the same bytes, and sign two roots.
So an aggregate or a block under Gloas begins with a mark that names its fork, and `Check` or `Fits` holds the mark against the slot. Earlier values are unchanged.

go-eth2-client hashes a builder auth as a progressive container, and so gets another root than Lodestar. We hash that one type ourselves.

## Payload attestations

The draft of SIP 94 that we read lets a leader's word decide. SSV as shipped is said to have each member sign its own view; we did not read that code. We use the round with no leader.

The run has one committee, 512 slots and three continents. Payloads come 4 to 7.5 s into their slots, and each node takes up to a second more. That is far harsher than we expect of mainnet.
"Own view" is the audit's count of the duties for which 2f + 1 healthy members' nodes had the same data at the deadline. It is an upper bound, and was not built.

    go test ./internal/lab/virtual -run OwnViewsDiffer -payload-slots 512 -v

| Members | Faults | Eligible | Landed | Own view |
|---|---|---|---|---|
| 4 | none | 496 | 496 | 457 (92.1%) |
| 4 | one dead | 496 | 496 | 398 (80.2%) |
| 4 | one liar | 496 | 496 | 398 (80.2%) |
| 7 | none | 496 | 496 | 446 (89.9%) |
| 7 | two dead | 496 | 496 | 366 (73.8%) |
| 7 | two liars | 496 | 496 | 366 (73.8%) |

A vote has two flags, so three honest members can hold three values, and none has f + 1 votes. A fallback is needed.
If every member could fall back on "nothing came", a lying leader could have a timely payload voted absent. So only a member that lacks something may.
Either f + 1 honest members have everything, or f + 1 may fall back. The mutants `no-empty-payload-vote` and `payload-voted-absent` show each half.

One case is left. If fewer than f + 1 members are in either group, because the others have not seen the block by 6 s, nothing is signed.
We ask at 6 s and not later, to leave time for rounds. So blobs that come between 6 and 9 s are voted absent, where a plain client may vote them available.

## The payload's status in an attestation

The rule for split heads already covers it: another index is hearsay, like another head. Two things had to be added.

- On an even split, the leader chose either index: 0 in three slots of four in the test. It now prefers 1, which an honest node has verified.
- The fallback vote has the index 0. Nothing else is valid for every block. In the fork choice, that vote counts against the target's payload, where under Fulu it was neutral.

## Preferences and auths

Both have one possible value, so they need no consensus. The engine works on one slot at a time, so they are signed in fixed slots before the proposal.
They are signed three times. A restarted node, a reorg or a missed slot then needs no code of its own, and proposals are rare enough for the cost not to matter.
Whether every real node takes a repeat without an error is not known.

A change of policy used to pause builders for two epochs, since a blinded block hides whom it pays. The first test of preferences ran into that pause. A bid names its recipient, so Gloas has none.

## Envelopes

SIP 94 leaves them out, and so forfeits every self-built payload. Two ways were weighed, and only the second was built.

| | The envelope has a bulk of its own | **It is part of the block's bulk** |
|---|---|---|
| The builder dies before a copy is complete | the block may land with no payload | the block is lost too, unless the builder has published it |
| New machinery | a second sender, store and deadline | none |

The block's outline has a Merkle proof of the payload's fee recipient, and the envelope's root is computed from that proof. So the members sign both at once.

`TestAnEnvelopeOutlivesTheMemberThatBuiltIt` kills each builder as it hands the signed block to its node. The links have three continents' round trips, and no limit.

| `-envelope-load` | Blocks | Envelopes |
|---|---|---|
| 1 blob, 4 members | 8 of 8 | 8 of 8 |
| 1 blob, 7 members | 16 of 16 | 16 of 16 |
| 6 blobs, 4 members | 16 of 16 | **8 of 16** |

**The last row failed.** Members voted for a large bulk's outline at once, and the paced copy needs some six round trips.
To hold back the publication would pass the test, and make things worse: the builder could then die with the block too.
The cure is for members to wait some hundreds of milliseconds for a self-built bulk before they vote. That delays every such block. [It was done later](fees.md#large-envelopes), and the row now has 16 of 16.

## Wrong guesses

- That a member which has no answer yet should join a payload attestation's consensus, as it does an aggregate's. In an empty slot, all then changed rounds until the deadline. A member now joins with an answer, or once it hears another.
- That our own clock could say when the payload is due. In the simulation's seed 9000000409, a healthy member 499 ms ahead asked early, and voted a timely payload absent. It now goes by its nodes' clocks, as the wait for the block does.

## Across the fork

200 seeds of the simulation from 9000000400, which cross the fork, passed. churn.yaml with `gloas_epoch: 2` passed the audit in virtual time at `14de68e`: 14,105 of 14,194 possible duties landed.
