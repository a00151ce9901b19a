# Do our requests fit the clients, and do the fixes for Gloas hold?

**2027-01-08 · commit b4eb8c11 · holds**

**Result:** Seven faults were found and fixed, one of them but for a corner, and an eighth stays open. None was slashable, and none paid a wrong address. No real node was run.

A reader who had written none of the changes since `943b0e31` read them against Lighthouse `b31bb4ede9`, Teku `9db6b2fb5`, Nimbus `0608140f3`, Prysm `3721702773`, Grandine `b3b821a4`,
beacon-APIs `03779f5` and consensus-specs `96c24f0`. That reader is a model.

## Found and fixed

Each test was seen to fail first, but for the last of the boasts' cases, which failed with the first form of the fix.

| Fault | Before | Test |
|---|---|---|
| A liar reports a lone bid to some members only. They refuse the block, the others wait for their votes, and each round runs out its time | one liar of four lost a block on round trips of 100 ms | `TestALoneBidThatOnlySomeAreToldOfLosesNoBlock` |
| Prysm calls its payload attestation data `gloas` under Heze too (`eth/validator/handlers.go:1731`), and we refused it | no payload vote under Heze | `TestACommitteeOnPrysmVotesOnPayloadsUnderHeze` |
| Heze is dated by a spare, and not by the first node | 0 of 25 duties, with two such members | `TestAnUpgradedSpareCarriesItsOperatorIntoHeze` |
| The operator starts while its Lighthouse says `el_offline`. Only the pool's census ever asked a node for its client | 0 of 22 duties, beside healthy spares | `TestASpareServesAnOperatorThatStartsWithoutAnExecutionClient` |
| Nimbus has no routes for builders' debts, so a spare's word on them counted while the first node was healthy | 0 of 6 blocks, with false debts | `TestASparesDebtsCostNoBlock` |
| A first node that follows the old chain past a built-in fork gave the heads and the lists of duties | it was preferred | `TestANodeOnTheOldChainGoesLast` |
| A node that is replaced by Prysm was said to have lost its execution client, until a restart | a false warning | `TestANewClientIsNotTakenForOneThatLostItsExecutionClient` |

### The lone bid

The sweep had 4 and 7 members, 4 and 5 places of the liars' turns, 7 choices of whom they tell, hops of 20, 50 and 90 ms, builds of 300 and 800 ms, bids and large self-built blocks,
and liars that do or do not ask for the last round: 1,512 runs. The liars propose nothing and vote for nothing.

| Rule | Blocks lost |
|---|---|
| Each member goes by the offers that it has heard | 6 |
| The leader decides, and the others follow it out of the round | 1 |
| **The same, and a member that holds its vote does not shorten the leader's turn** | 1, another |

The last is of two liars among seven, with a large block, round trips of 180 ms and builds of 800 ms. It stays open under [M95](../bugs/M95.md).
The price is that a lying leader, or one of `943b0e31`, can ignore a lone bid. It could already, with a self-built block.

## Open

- [M150](../bugs/M150.md): Nimbus calls a late payload present. It has [since been fixed](../decisions/true-payload-votes.md).

## Two doubts

- **One liar can hold the gas target at 60 million.** It stays. Only a member of that committee can, it costs no duty, and `--gas-limit` ends it. [Every other rule that was weighed](../decisions/heze.md#the-gas-target-beside-older-members) risks blocks during an upgrade.
- **Heze's epoch came only from the first node.** Fixed, above. A spare's date still counts for nothing while the first node takes blocks (`TestASparesFalseDateForHezeCostsNothing`).
  A spare that lies about both the date and its head can now cost its operator the duties in a run of over three empty slots.

## Read, and found to agree

| | Read in |
|---|---|
| The request for a block, its `BuilderConfig` and the answer's headers | all five |
| Payload attestation data, with 204 for no block | all five |
| Builder preferences | all five |
| Publishing an envelope | Lighthouse, Nimbus, Prysm, Grandine |
| Proposer preferences | Lighthouse, Nimbus, Prysm |
| The index in attestation data; the form of a builder's entry | Nimbus, Prysm, Grandine; and Lighthouse for the latter |
| `head_v2` | Lighthouse, Teku, Nimbus |
| The phrases that mean "we have it": none is said of another block of the slot | Teku, Nimbus, Prysm |
| The checks of a bid, and the payload vote's rule | `process_execution_payload_bid`, `validator.md` |

builder-specs was not read again, nor were aggregates beyond Prysm's handler.

Differences that need no change of ours:

- Nimbus refuses Heze's envelopes, and Prysm decodes them as Gloas's. Grandine's API does not name Heze. The dialects serve Heze as those clients will have to.
- Prysm 7.5.0 renews its attestation data when its head changes. The dialect keeps the first, as older releases do, which is harder on us.
- In Gloas's first epoch Nimbus gives the payload committees the attesters' dependent root. We then fetch that list after each head, for that one epoch.

## Beside `943b0e31`

Seven real processes crossed Gloas in 32 slots of 6 s. One lied throughout, and three came back as `943b0e31` in slots 1, 13 and 21. It was run once.
All 282 attestations and proposals, 19 preferences and 9 envelopes landed. Nothing was slashable, and no fee went astray.

**The audit failed the run: 46 of 48 payload attestations landed.** Both misses were of one withheld payload. Two old members gave up at 9 s, the liar did not help, and four upgraded members are no quorum.
[gloas.md](../../docs/architecture.md) states that limit. The cure would be to vote the blobs absent before 9 s, which the specification forbids.

## Other runs

- The tests that first showed the differences from real nodes pass as they were written.
- 100 seeds each of the simulation's ranges for Gloas and Heze passed after the fixes.
- `scenarios/heze.yaml`, once as real processes: every duty of every kind landed.
- `scenarios/bench/heze-large.yaml`, once, at the same time and on the same three cores: [every eligible duty landed](../../docs/architecture.md), and 1,977 of 2,008 possible ones. An earlier run had 98.70%.
