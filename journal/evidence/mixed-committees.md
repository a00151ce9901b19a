# Committees that mix in 3fefb753

**2027-01-10 · holds in the drawn runs; some narrow cases are worse**

**Result:** In eight kinds of fault and three mixtures each, no mixed committee landed fewer blocks than `3fefb753` alone. Beside a liar that tries to take the fees, all earn the same. Of the two runs that earned less, one was chance, and one has a cause that stays.

## The runs

`bench/mixed.sh`, with real processes, once each, eight at a time on three shared cores. Four operators on three continents have 32 validators and a block in each of 14 slots, under Heze with builders and a build of 1 s. The seed is 111. The new build had [slow leaders](../decisions/slow-leaders.md) in their first form, and [reserves](../decisions/reserve-leaves.md), though no key was old enough for one.

Each cell is the blocks that landed, and the share of the possible income. A column names the operators that ran `3fefb753`.

| Fault | All: the control | 1, 2, 3 | 1, 3 | 2, 4 | None |
|---|---|---|---|---|---|
| 1 is slow by 650 ms, 4 is dead | 6; 89.1% | 6; 89.1% | 9; 93.2% | 9; 93.2% | 14; 100% |
| 1 and 2 are slow by 650 ms | 5; 86.3% | 5; 86.3% | 5; 86.3% | 5; 87.8% | 13; 98.6% |
| the nodes of 1 and 2 lag 30 s | 8; 71.7% | 8; 71.7% | 14; 79.9% | 14; 79.9% | 14; 79.9% |
| all nodes take 0.6 s | 3; 85.1% | 5; 87.8% | 11; 95.9% | 10; 94.6% | 14; 100% |
| the nodes of 1 and 2 freeze | 2; 83.7% | 2; 83.7% | 2; 83.7% | 2; 83.7% | 14; 100% |
| 4 lies to take the fees | 14; 100% | 14; 100% | 14; 100% | 14; 100% | 14; 100% |
| the same: fees, of the median honest offer | 99.72% | 99.72% | 99.72% | 99.86% | 99.73% |
| self-built with 6 blobs, 4 withholds | 14; 100% | 14; 100% | 14; **92.9%** | 14; 100% | 14; 100% |
| Izar: 1 and 2 restart in turn, then 3 dies | 13; 98.6% | 14; 99.6% | 13; **97.9%** | 14; 99.6% | 14; 99.6% |

With lagging nodes the audit fails the control and the first mixture, for their orphaned blocks.

## The two that earned less

- **Self-built.** The run's first block landed at 2.84 s, and that slot's four votes named the block before. One member's node was late to take the submission. It was not traced further, and the machine was overloaded.
- **Izar.** All four operators had started in the slot before slot 0. This release signs in no lane in the slot after its start slot, so the first block was lost, where `3fefb753` would have landed it. That is [the note's price](../decisions/notes-for-leaves.md#what-it-costs). The lab now starts such a run a slot sooner.

## Chance or cause?

[A script](mixed-committees.sh) has the eight kinds, written again from the table. These runs are of `9c2a9575`, up to twelve at a time on five cores, beside other work. Its Izar run starts a slot sooner, as above.

| Seed 9901 | All: the control | 1, 2, 3 | 1, 3 | 2, 4 |
|---|---|---|---|---|
| `slow-beside-dead` | 2; 83.7% | 2; 83.7% | 6; 89.1% | 6; 89.1% |
| `two-slow` | 4; 86.4% | 4; **84.9%** | 4; **84.9%** | 4; 86.4% |
| `lagging` | 8; 71.7% | 8; 71.7% | 14; 79.9% | 14; 79.9% |
| `slow-nodes` | 0; 81.0% | 3; 85.1% | 10; 94.6% | 10; 94.6% |
| `frozen` | 2; 83.7% | 2; 83.7% | 2; 83.7% | 2; 83.7% |
| `fees` | 14; 100% | 14; 100% | 14; 100% | 14; 100% |
| the same: of the median honest offer | 99.77 to 99.79% in all four | | | |
| `self-built` | 14; 100% | 14; 100% | 14; 100% | 14; 100% |
| `izar` | 13; 98.6% | 14; 99.6% | 14; 99.6% | 14; 99.6% |

**`two-slow`: chance.** One block comes at about 2.95 s. If it makes the deadline, the slot's votes have not seen it, and four wrong heads cost a little more here than a block earns. The control missed that block in this run, and landed the next.

| Repeated, with the seed | 9901 | 9902 | 9903 |
|---|---|---|---|
| the control | 4; 84.9% | 4; 84.9% | 2; 82.2% |
| 1, 3 | 4; 84.9% | 4; 84.9% | 3; **82.1%** |

**`self-built`: chance, as far as 32 runs show.** No mixed run earned under 100%, and one control lost a block. The earlier loss was large because its late block was an epoch's first, and so the votes' target.
Some blocks come late in every mixture. Those of 1, 3 do so more often than with three honest members of `3fefb753`, but 12 against 7 is within chance.

| Seeds from 9901 | All | 1, 2, 3 | 1, 3 | 2, 4 |
|---|---|---|---|---|
| blocks landed | 97 of 98 | 140 of 140 | 140 of 140 | 70 of 70 |
| median, ms | 1,521 | 1,500 | 1,513 | 1,518 |
| later than 2 s | 3 | 7 | 12 | 2 |
| the latest, ms | 2,255 | 2,447 | 2,568 | 2,837 |

**`izar`: a cause.** With today's lab, 1, 3 landed 14 blocks on each of three seeds, and the control 13. With `cabf052e` undone, one of two such runs lost its first block again and earned 97.9%, and the new member's log names its start. 1, 2, 3 lost none in two.
So that commit only keeps the lab away from the loss. It is not mended. By reading, it takes a block in the slot right after the start of more than f new or faulty members, which must have their leaves by then, as in a key's new period.
A start could skip the wait if a fresh view shows that v0.3.1 still reads the log, since no note then reaches that slot. But a stale view would let a leaf be used twice, and the gain is one block. It was neither modelled nor built.

## Where a mixture is worse

- Under Izar, that slot after a start.
- By reading, a proposer that a reorg names late ([M2320](../bugs/M2320.md)), and a key's seventh and eighth block at once beside an absent member.
- A liar's false envelope beside one member of v0.3.1 ([M2701](../bugs/M2701.md)).
