# Reserve leaves outlast two absences at once

**2027-01-10 · holds, beside [M1160](../bugs/M1160.md)**

**Result:** A lane's oldest leaves sign only with all four members. Two members that were down together regain those on the word of the other two, so their committee signs blocks again two slots after both are back. It used to wait for up to 8 epochs.

## The problem

A start gives up every older leaf, and [regaining one](regained-leaves.md) takes all three others. Two members whose absences overlap each wait for the other's word. With faults in a fifth of the time, that cost 65 of 84 lost blocks under Izar.
No two words can do for a leaf that three members can use: the two that forgot and a liar may have used it.

## The options

| Option | Verdict |
|---|---|
| A promise of R slots on the disk | It would help beside a dead member too. But every start must then wait R − 1 slots, which no earlier release does, so it needs a new version of the log. Not built |
| Borrow a leaf of the next period | Members that start again before its birth would have it as new. Unsafe, by reading |
| [Reserves, first form](reserve-leaves.patch): the older half of a leaf's life, one generation, a new version of the log | The same idea. A pool would wait a week for that version |
| Each member chooses what to pledge | It would spare a mixed committee. But a stall's note would have to carry the pledges |
| **Reserves by age, with pledges that shut earlier releases out** | Taken |

[`slashing/reserve.go`](../../internal/core/slashing/reserve.go) has the rules. No version of the log is needed: only this release pledges, and a member that has pledged gives no earlier release its word on that leaf. So once all have pledged, no image of an earlier release can get the leaf.

A leaf is a reserve once its lane has six newer ones: from its seventh period on Ethereum, and from its second in a lane of six or more. Beside an absent member a key so has six leaves at hand, where it had eight.
A member offers its reserves only when its other leaves can get no coin, and each member has given a sign of life in that duty. An offer ends the lane's certificates until the next slot's pledges.
No note covers a reserve. So it also serves a proposer that a reorg names under a promise ([M2320](../bugs/M2320.md)), and a process that stalls regains it from two certificates.

## Checks

`model/reserve` follows the member that regains and one honest witness through any number of starts, as this release or an earlier one, with notes, late frames, a handover and a straggler. It holds in 3,859,995 states, and each of 14 controls lets a process forget a use.
The audit's `WrongLeaf` now refuses a reserve that was signed beside a silent member, and one that was regained after three absences at once.

## What it gains by itself

In virtual time, with the reserves and without. The short test has two pairs of members go down in turn, and lands 20 of the 20 duties that follow, against 13.
`go run ./bench/grey --seed 102 --runs 2 --slots 224 --fault-share 0.2 --with '{slots_per_epoch: 8}' izar` lost 15 blocks of 448, against 16. That is little: its periods last only 64 slots. The run that lost 65 blocks lies within a key's first period, so no reserve would have helped it. A long run with Ethereum's periods was not made.

## What is left

- A restart beside a member that stays dead, or lies.
- Three members that are down together.
- A lane that offered its reserves in the very slot in which two members go down.
- A key's first six periods on Ethereum, and some periods after each such event: the leaves that were lost cannot become reserves.

## Wrong guesses

- That a certificate could count in any generation, as words do. A leaver that has missed the handover and a liar are two. Three words are safe there, since only one honest member can straggle.
- That a member with no other leaves could offer its reserves at once. While the next two members were down, each duty then ended the certificates that they would need.
- That the model needed snapshots that speak before they notice. With them it had over 20 million states. Such a word is only a late frame, since the original had closed the earlier slots as it confirmed that one.
