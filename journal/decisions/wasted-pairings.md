# Pairings that were wasted

**2027-01-04 · commit 294d348 · holds**

**Result:** Collectors no longer spend a pairing on a partial signature from a member known to lie, or on a job that is already done. The p99 of the whale's first slot fell from 984 to 429 ms.

**Problem.** The whale's stressed p99 was 769 ms for a target of 600. We had blamed the choice of [collectors](collectors.md), and planned to pass over the busiest member.
Reading the path of a bad partial signature showed a simpler cause, and counting the pairings a second one. The figures here are from single short runs on a busy machine;
the sum of the gains is in [older-figures](../evidence/older-figures.md).

## A known Byzantine member's partial was checked at once

The Byzantine operator does no real signing, so its bad partial comes first, and the whale's comes last. In between, each collector had a threshold, and spent a whole pairing on learning again that this operator lies.
A member that has sent a bad partial is now a *suspect*. A collector that needs a suspect's partial waits for another, up to an eighth of the deadline or half of what is left. With at most f faulty members another always comes.
The price: if a member has stopped lying and another is down, their duties land 500 ms later, for 64 slots at most.

In the first slot nobody is suspect yet, and every queued job trusts the Byzantine operator: each job took some five pairings to identify it again. That slot is a sixteenth of the run, so it alone set the p99.
Now the combiner hands back, unchecked and once only, each job that trusts a member whom it has just caught.

| whale, 4 slots | CPU a duty, ms | p99 of slot 0, ms | of the other slots |
|---|---|---|---|
| before | 6.5 | 1,787 | 1,155 to 1,698 |
| [signing from a table](signing-from-a-table.md) | 3.7 | 984 | 313 to 448 |
| and these two rules | 3.5 | 429 | 259 to 651 |

The machine's load changed much between these runs, and was worst in the first. Only the gap between slot 0 and the others is a finding.

## A queued pairing ran even when the last partial had come

On a full machine an operator often gets the processor back to find both its wait of 50 ms over and the last partial arrived. The operator queued the pairing, finished the duty without it, and then computed the pairing anyway.
Now the operator takes such a job off the queue. Pairing jobs in three runs of a sixth of calm on 5 cores, and of a quarter of clusters on 8:

| | calm | clusters |
|---|---|---|
| before | 487, 922, 785 | 895, 1,742, 882 |
| **taken back** | 493, 523, 352 | 774, 369, 566 |
| and workers yield before they take a batch | 649, 533 | 558, 698 |

Yielding gained nothing, and was not kept. The first run with yielding is left out: it missed duties in both shapes at once, at about the time that the virtual machine was frozen. The status now counts these jobs, as `combines`.

## Argued, not built

- **Passing over the busiest member.** Members know only their own committees, so they cannot all work out who is busiest. A member's own word would let a Byzantine member give each peer other collectors.
- **Deciding when all n PREPAREs match**, which saves 17 of a duty's 42 frames. A quorum always comes before all n, so the COMMIT would have to be held back, and every stressed duty would pay that wait.
  A short wait would not do: on a full machine, a fifth to two fifths of the collections already lacked a member after 50 ms, or had not heard from it at all.
- **A longer wait for the last partial.** A member that votes and gives no partial adds the whole wait to the duty.
