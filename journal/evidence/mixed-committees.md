# Committees that mix in 3fefb753

**2027-01-10 · holds in blocks; two of 24 runs earned less**

**Result:** In eight kinds of fault and three mixtures each, no mixed committee landed fewer blocks than `3fefb753` alone. Beside a liar that tries to take the fees, all earn the same.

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

By reading, a mixture is also worse than `3fefb753` alone for a proposer that a reorg names late ([M2320](../bugs/M2320.md)), and for a key's seventh and eighth block at once beside an absent member.
