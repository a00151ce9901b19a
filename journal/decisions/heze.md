# Heze, and the schedules that are built in

## The problem

A reading of the specifications (consensus-specs `96c24f0`, beacon-APIs `03779f5`) and of the clients' sources showed three gaps.

- From Heze's first epoch nothing was signed, and Heze may follow Gloas by a day. It changes a block's body and the execution requests.
- Gloas's epoch came from the first node. If that node was not upgraded, the operator stayed on Fulu and said nothing.
- Preferences asked for 60 million gas, where the networks have scheduled 200 million from Gloas on.

## Heze's containers

go-eth2-client v0.30.1, its newest version, has none of them.

| Option | For | Against |
|---|---|---|
| Splice Heze's SSZ into Gloas's types, and mend the roots | no new types | offsets by hand, on input from a liar; JSON needs the same again |
| Generate code with `dynssz-gen` | as the library does | thousands of generated lines, and a tool in the build |
| **Tagged structs, read by `dynamic-ssz`'s reflection** | 100 lines that read like the specification; the payload, which is the bulk, still uses the library's generated code | the methods must sit on a wrapper, or the library calls them back |

The third was taken. `duty` holds one `bidFormat` for each fork, and the engine did not change.
A progressive container keeps a dropped field's place, so the bid's Merkle branch is Gloas's. Only the word of active fields differs.
An outline still gets a form of its own, so that two members that differ on the fork never take one value for the same.

The lab hashes the body and the requests with its own code. Its Heze blocks always hold one registration of each kind:
with empty lists, an operator that dropped them would have passed.

## The gas target beside older members

Preferences are signed with no consensus. An older member signs for 60 million, and takes no partial on anything else.

| Option | 1 old of 4 | 1 old and 1 dead, or 2 old | Cost |
|---|---|---|---|
| Sign the schedule's number | the old member's node hears only by gossip | no preferences, so no bids, and nodes build for their default recipient | blocks, during every upgrade |
| Sign both at once | two sets reach gossip, which keeps whichever comes first at each node | works | bids that half the network drops |
| Follow only f + 1 members, or after a timeout | as the first | works, late | the old member leads with a block that the others may refuse |
| Go by the peers' link versions | works | works | a liar can claim either, and members that differ on a peer split |
| **Listen for a quarter of the window, and follow any one member** | works | works | one liar can hold the target at 60 million |

The last was taken, since a block outranks a vote on the gas limit. `--gas-limit` in the policy takes that power from the liar.
A member that hears the old number late signs again, so a slow old member costs a second set at worst.
The rule can go with the first release that need not run beside one with no schedule.

## Forks from the node's configuration

Nimbus leaves Heze out of `fork_schedule`. So every `NAME_FORK_EPOCH` of `config/spec` counts too, unless a later fork is listed.
That also gives the warning for a fork whose name we have never seen.

## Runs

All as real processes on the simulated chain, once each.

| Run | Result |
|---|---|
| `scenarios/heze.yaml` | every duty of every kind landed, such as 64 attestations, 20 proposals and 7 envelopes |
| `scenarios/bench/heze-large.yaml` | [the figures](../../docs/architecture.md). The 40 missed attestations lie in slots 8 to 22 and 26 to 30. The last group follows a restart that is at no fork |
| Four operators of `943b0e31`, upgraded one by one in slots 2, 10, 20 and 34, with Gloas from slot 8 | 48 of 48 attestations, 39 of 39 proposals and 32 of 32 preferences landed. Every set was for 60 million until the last upgrade. The six proposals that were prepared across it got both, and the later ones only 200 million |

The simulation's first 150 seeds from 11,000,000,000 all passed.

## Wrong guesses

- That a node's schedule could be held against ours from its head on. A node that has named no head is at epoch 0, where the
  built-in schedule has no forks, so every healthy mainnet node would have been named. The comparison now starts at our first fork.
- That the test of a node that is upgraded late still tested that. It hid Gloas only from `fork_schedule`, so it passed with
  an operator that knew the fork all along.
- That `devnet` starts `splitkey` for its operators. It starts itself, so the first run beside the older release had no older member.
  It showed only 200 million, and was stopped.
