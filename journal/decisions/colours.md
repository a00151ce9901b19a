# Colours, and the waves of an upgrade

**2027-01-10 · holds**

**Result:** A new pool of 16 or more operators upgrades in four waves. Nothing about colours is stored: they follow from the log's committees.
An old pool of 600 operators and 40,000 validators gets 88 or 89 waves, where a greedy choice gave about 114, and no method can go below 60 to 67. `pool rebalance --colours` brings it to four, and reshares 83% of its validators.

**Problem.** With random committees, any two of 600 operators share a committee of four with a chance of 0.66. So only nine or ten can stop together. Each wave must wait up to two epochs for the last, so 114 waves are a day of work for 600 strangers, at each fork and release.

## Cells or colours

A simulation with the real planner, at 3fefb753: eight providers, 40% independent operators, four uneven regions.

| 600 operators, 40,000 validators | Random | Four colours | and cells of 100 | and cells of 40 |
|---|---|---|---|---|
| waves, by a greedy choice | 79; 120 with no labels | 4 | 4 | 4 |
| peers, median | 495 | 447 | 97 | 39 |
| 12 down at random stop: mean; p99 | 73; 94 | 74; 97 | 73; 148 | 73; 188 |
| keys that 12 chosen operators hold | 20 | 20 | 94 | 354 |
| the same among 2,000 operators and 400,000 validators | 17 | 17 | 222 | 963 |

Colours cost nothing in safety. Cells weaken the main promise, so they were not built.

## Where a colour is kept

| Option | For | Against |
|---|---|---|
| a label in the operator's record | nothing to build | the operator chooses, and can change it |
| the pool's correction of a label, in the log | v0.3.1 reads it; the guardian signs it | a mandate and gas at each admission, and one that closes the auto-replacer's moves. A delegated key or the auto-replacer cannot write one, so three spares in four have the wrong colour |
| the folder | free | other copies and read-only onlookers disagree |
| a hash of the id, or the turn of admission alone | free and the same everywhere | `replace --with erin` breaks the colours three times in four |
| **the turn of admission, and then whatever the committees keep to best** | free, the same everywhere; an operator with no seat takes the colour that is needed | a search in each plan; the colour of an operator with hardly any seats can change |

Only the last was built. The others fail on a spare, which needs no measurement.
The search starts from the turn of admission, so it has only to move the replacements. A test replaces half of a pool's operators, at 1 to 40 seats each and with committees of 4, 7 and 13, and finds four waves after each step.
The search can miss where operators have few seats, all in committees of 7: [one drawn pool of 53](../evidence/vault-tpm-and-fellows-test.md) got five waves.

| Finding the colours, once for each plan | 600 operators | 2,000 operators, 400,000 validators |
|---|---|---|
| a pool that keeps to them, after a replacement | 0.02 s | 0.3 s |
| an old pool, where the search gives up | 0.3 s | 1.1 s |

A pool *keeps* colours if at least half of its committees do. Otherwise they would bind new seats for no gain, and a plain `pool rebalance` would reshare most keys unasked.

## What gives way

Hard labels, capacities and named members come first. Next comes the rule that no threshold shares a soft label, since such a label holds the key. Then colours, and last the thin spreading of soft labels.
A request that does not fit is made with no colours at all, and says why.

Under 16 operators a pool has none. With 11, the two operators of the smallest colour would each sit in half of the committees, against 36%. From 16 on the worst is 19% more seats, with 19 operators.

**A wrong guess.** We evened out the colours by capacity. One large operator then stood for a colour, and would have sat in every committee. Each operator now counts for at most the median capacity, or, where that leaves no room, for the load that it would have with no colours.

## The fewest waves of an old pool

`go test ./internal/pool/placement -run XXX -bench OldPool -benchtime 1x`, on three cores of a shared Xeon. One committee in five has 7 members. The rows with providers are from a first form of the search.

| | DSATUR | then a tabu search for one wave fewer | Lower bound | Time |
|---|---|---|---|---|
| 600 operators, no labels | 111, 109, 109 | **88, 89, 88** | 60, 60, 67 | 1.2 to 1.5 s |
| 2,000 operators and 400,000 validators, no labels | 275, 276, 277 | **235, 234, 234** | not found in minutes | 6.9 to 8.7 s |
| 600 operators at 12 providers | 12, 12, 14 | **12** each | 10 | |
| 2,000 operators at 12 providers | 12 each | **12** each | 11 | |

The bound is the operators over the largest set that shares no committee of four, which an exact search finds. It is loose: it ignores the committees of 7, and a random graph has far too few sets of the largest size to be covered by them.
That form walked every committee for each move, and painted afresh for each number of waves. It took 5 s for 87 or 88 waves, and 20 s for 233 to 240.
Where every operator names a provider, the search finds the providers by itself.

`pool rebalance --colours` reshares 33,289 of 40,000 validators and leaves 304 to 308 seats each, and chooses in 1.3 s. For 400,000 it reshares 333,289, leaves 903 to 954 seats, and chooses in 29 s. The simulation had 89%, with colours drawn at random.

## `--can-stop`

The study proposed a turn for each colour on the chain's clock. That makes an operator wait for up to three turns to mend a disk, and an operator of two pools has two colours. Since a yes now reserves the absence with the fellows, by the very committees that the waves come from, no operator needs to know its colour.
A test has each wave ask at once: all hear yes, and whoever asks beside them leaves no committee short.

Not covered: two forwarders of one operator behind NAT can be in one wave, and both heard yes until [M2223](../bugs/M2223.md) was fixed.

## An upgrade under load

`bench/upgrade.sh` has real processes follow the manual, from v0.3.1's programs, on three cores. Each ran once.

| Operators | Validators | Slots | The waves heard yes in slots | Duties landed |
|---|---|---|---|---|
| 16 | 48 | 2 s, 6 an epoch | by 9, 21, 32 and 44 | 530 of 530 |
| 96 | 2,000 | 6 s, 8 an epoch | 10, 26, 42 to 44, and 58 | 20,013 of 20,013; p99 761 ms |

So a wave takes two epochs: one in which its predecessor comes back, and one in which each validator is seen to attest again. At Ethereum's pace four waves take about 50 minutes. 600 operators were not run here.

## Beacon clients

Placement went by labels alone, although each operator already reports its nodes' clients. A command that chooses members now asks all operators, with 3 s of patience, and takes the client for the last soft label.

| Choice | Why |
|---|---|
| It is soft, and gives way to every label and to the colours | it is the operator's word, and a client holds no share |
| An operator with nodes of two clients has none | it outlasts either's outage. A node that has not said does not count as a second client |
| No operator gets over twice the mean load for its client's sake | with three common clients, the only operator with a fourth would sit in every committee. So would one that lies |
| Clients have lines of their own in the plan | where all run one client, that would hide the worst provider or region |
| An operator that is slower than 3 s has no client, and is not called silent | a large pool always has one that hangs, and a job for one validator would wait 15 s for it |

As with [regions](placement-by-the-pool.md), spreading over fewer than four clients keeps a threshold off any one, and can make its outage stop more validators than chance would. The plan prints both figures. The auto-replacer does not ask.
