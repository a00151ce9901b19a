# The last check of the duties, under Fulu and Gloas

**2027-01-10 · commit c37c2f30 · holds**

**Result:** Nothing was slashable in any run. One bug was fixed ([M2700](../bugs/M2700.md)), and two are marked ([M2701](../bugs/M2701.md) and [M2702](../bugs/M2702.md)). **Both runs on the final code exited 1**, for the reasons [below](#the-failures-on-the-final-code).

A model that wrote none of the product, but for that fix, made this check. [One command](cases/promises/README.md) runs 20 plays on real processes, in 7 minutes on seven cores. Its judge shares no code with the lab's audit. [The list of promises](promises-v040.md) has the verdict on each.

## The runs

These are the sums over the 18 plays that are no controls. *Owed* duties have at most f members that are faulty or recovering, by the documents' rules. *Possible* ones excuse no recovery, as the brief has it.

| Seed | Plays that held | Owed attestations | Possible | Owed blocks | Possible | Honest partials judged |
|---|---|---|---|---|---|---|
| 7501 | 16 | 15,935 of 15,940 | 97.8% | 375 of 377 | 97.3% | 268,418 |
| 7502 | 17 | 16,255 of 16,255 | 98.3% | 377 of 377 | 97.9% | 270,206 |

So by the brief's count these plays miss its 99%. They are made to: members lose their disks, stall together and are baited, often beside a liar. `snapshots` lands 84 to 87% of its possible attestations, `stalls` 89%, and `storm` 94 to 95%.

Two controls have a bug planted in real processes. With the guard taken out, the judge finds the conflicts. With a submission held until 400 ms after its deadline, it finds that. It caught both in all seven runs that had them. **The lab's audit passes the second**, since it judges only partials as late.

## The failures on the final code

No limit, play or seed was changed after these.

| Seed, play | What failed | What the record shows |
|---|---|---|
| 7501, `ahead` | `nothing_late`: 32 partials reached one member 380 to 408 ms late | The same partials had reached two other members over 500 ms before the deadline, so they were signed in time. In that second a member of `mixed` stood still and counted it as a start, and `stalls` lost a block: we take it for a stall of the machine |
| both, `old-nodes` | `signatures_verify`: 24 partials of slot 17 | They are true signatures under Fulu's domain. The first nodes lack Gloas, and a fallback counts only once it has a block of that fork, which came in slot 18. The manual gives those slots up, and the rule does not. The store ignores forks, so nothing conflicts |

The lab's audit failed further plays on liveness. In `envelopes-false` and `envelopes-kept`, 7 of 44 payloads were lost: one for each start of the honest members, as the documents allow. It knows nothing of the old nodes in `old-nodes`, or of the clock that stays behind in `snapshots`. In `mixed` on seed 7501, it missed aggregates and payload attestations in that stall.

## Open

**Under Gloas a block is lost if its preferences were never signed.** They are tried only 32, 8 and 1 slots before it, and the lab's node builds for itself without them. In `clocks`, whose epochs have 8 slots, the play has over f members faulty in both slots that were left, and all were well in the block's own. It showed on seeds 6 and 7501, and the judge forgives one miss.
On Ethereum it takes over f faults in all three slots. Trying in every slot until they are signed would cure it, and so would making the pool's recipient each node's default. It is [M2702](../bugs/M2702.md).

## What attacked each new rule and frame

A liar runs the honest engine, and alters what it sends. It submits nothing, and in most plays leaves two slots of three to the others. A run built for coverage entered these rules' code in honest members, but for the fork's rule, whose play was mended after it.

| Rule or frame | Play | The attack |
|---|---|---|
| records synced ahead | `ahead` | power cuts before and after the vote; old, empty, corrupt, full and slow disks; three kinds of bait; no finality |
| one frame of votes (28), ballots | `dense`, `mixed`, `storm` | marks with no proof, forged sightings, another head for some peers, votes before the slot; some 200 attestations a slot among 12 operators |
| convicts | `dense` | two liars' bad partials: all, half, a few or none, by collector and slot |
| lending (32 to 35) | `lenders` | a guarantor of any slot, false lists of proposals, questions and answers that nobody asked for; a lender's old disk |
| a lender at a handover | `handover` | its nodes hang across the handover, under a second block's bait; two members are then restored to before it |
| resumed snapshots | `snapshots` | a process wakes with both clocks where they stood, once after its twin has signed on; with a prompt node, and with a silent one |
| trailing envelopes | `envelopes-*` | false ones that come between the votes, withheld ones, spoilt copies of an honest leader's, false receipts and partials |
| slow leaders | `slow-leaders` | links of 450 to 1,200 ms, beside false stamps and delays, and a leader that stalls |
| blocks for late nodes (0x94) | `late-nodes` | false and cut blocks from the member that has them first |
| detours (0x92, 0x93) | `detours` | real packets: cuts, flaps for false alarms, and a carrier that finds every peer and spoils what it carries |
| forwarders' claims, absences (0x84) | `forwarders*` | real NAT: two forwarders ask to stop together; a lying guest, and a lying forwarder. Never did both hear yes. When they ask in the same instant, often neither does |
| peers' clocks (0x85), damping | `clocks`, `stalls` | false clocks, genesis times and views; forty operators that stall together three times an epoch |
| the fork that fellows lack | `old-nodes` | a liar says that it lacks Gloas, while the others need their fallbacks to cross |
| announced frames, v0.3.1 | `mixed`, `storm`, `envelopes-old` | a third or a quarter of the members run that release; frames of the newer kinds come spoilt and repeated |

[Izar's check](izar-last-check.md) has the words on reserves (44), and [the pool's](arithmetic-stores-and-pools.md) the rules of its log.

## Earlier runs

[All nine runs' output](cases/promises/runs.md) is kept. The rig was written as they went, and nobody else has read its changes.

| Seed | Failed | Cause, and what was changed |
|---|---|---|
| 1 | `envelopes-false`: 40 of 44 blocks | M2700. The product was fixed, and has landed 44 of 44 since |
| 1 | `ahead`: late submissions | The lab's adversary submits old votes under bait. The judge now leaves those submissions out, and still judges the partials |
| 1 | `dense`: an unknown head | Committees of four with both liars. The rule now needs at most f |
| 2 | `snapshots`: 92 of 108 attestations | The rig keeps the clock 9 s behind, and the judge did not count that as a fault. It does now |
| 1 to 5 | `forwarders`, `snapshots`, `storm` | A scenario was refused, a trick was never played, or nobody heard yes. The plays were mended |
| 4 | `old-nodes`: no duty after the fork | Our proxy renamed Gloas, and so dated an unknown fork |

## Not attacked

- A real machine's snapshot, a real power cut, or a TPM. The disks were in memory, and a snapshot is a stopped process whose clocks we hold back.
- A member whose own clock and node's are both wrong; a fallback that lies about a fork; nodes on another chain; a liar that tries for the fees.
- Aggregates, sync duties and payload attestations are left to the lab's audit. Members' plans and decisions are seen only through their partials.
- Load at full size. The cores were about a third busy.
