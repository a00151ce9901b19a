# The nine grey cases, together

**2027-01-10 · seven of nine hold**

**Result:** Both lagging cases land every block, and 128 of 160 attestations. That is the most that can hold safely.

## The runs

The outside stress test's own runner, unchanged, on real processes, three cases at a time. It ran twice, at `9c2a9575` and at `d0411bf2`, and both gave the same counts. A case holds if 99% of each kind land; a kind of under 100 may miss one. Each cell is the blocks, and then the attestations. Two cases count only possible duties.

| Case | Each run | Plain clients, modelled |
|---|---|---|
| a broken route beside a dead member | 18 of 18; 288 of 288 | 75%; 75% |
| two broken routes | 18 of 18; 288 of 288 | all |
| a sparse chain, two restarts (possible) | 22 of 22; 1,080 of 1,080 | 98%; 99% of those owed, where we landed 96%; 97% |
| slow nodes | 19 of 20; 320 of 320 | all |
| two nodes freeze | 20 of 20; 320 of 320 | 50%; all |
| a slow link beside a dead member | 20 of 20; 160 of 160 | 75%; 75% |
| Izar: a stall beside a dead member (possible) | 38 of 38; 76 of 76 | 75%; 75% |
| a lagging node beside a dead member | 20 of 20; **128 of 160** | 50%; 75% |
| two lagging nodes | 20 of 20; **128 of 160** | 50%; all |

The first run shared its four cores with builds and with other runs, and the second had them alone. Beside slow nodes both lost the run's first block, so that case holds only by the one miss that it allows. In the first run's logs, the members were still starting in the slot before, and the node took the signature too late.

## The best safe share beside laggards

The cases count slots 2 to 21, in epochs of 8. Nodes that lag 30 s lack an epoch's first block until its third slot's deadline. So in slots 9, 10, 17 and 18 no target has three members' nodes behind it, and a member attests only to its own node's target: [M2300](../bugs/M2300.md) has the argument and its second reading.

| | Blocks | Attestations |
|---|---|---|
| the best that can hold safely | 20 of 20 | 16 slots of 20: 128 of 160 |
| landed | 20 of 20 | just those 128, all with the right head |

With Ethereum's epochs the bound is 30 slots of 32. A plain client on a lagging node lands its votes, but names an old head in each, and a wrong target in those slots.
