# The epoch plan: a promise that binds every image of a disk

**2027-01-04 · commit 6921a7e · holds, but [a later entry](lowest-source.md) has replaced its rule for the lowest source, its one-step adoption and its vouch**

**Result:** An operator syncs, once in each epoch, the one slot and source in which each validator will attest, and after a restart it goes on from that plan. churn.yaml lands 98.9 to 99.6% of its possible duties, where the old fence landed 33% and a rival rule 43%. The price is the rest of an epoch's attestations after a reshuffle.

**Problem.** [The old fence](fence.md) took every start, stall or step of the clock for a rollback, assumed the worst for the whole epoch, and answered other members with that assumption.
So two fenced members of four kept each other fenced, and with no finality they did so for good. We did not see it, because our judge excused "recovering" members.
The format's second edition counts *possible* duties, and excuses no short absence. Under it, with the old rule:

| Scenario | Possible duties landed, old rule |
|---|---|
| two-restarts-without-finality | 22 of 50 |
| short-pause-of-all; short-restart-of-all | 14 of 30 each |
| back-long-before-the-beacon | 17 of 25 |
| churn | 4,686 of 14,162 |

**The idea.** A disk cannot show that it is current. But a promise about the future is as true on an old image as on a new one, if no two images can hold different promises.
So only a process that was already running before an epoch began may write that epoch's plan. [recovery/doc.go](../../internal/core/recovery/doc.go) has the six rules and the proof.

## Three rules, measured

The rival promises only the source for the epoch. After each deadline it syncs "this slot is closed", so a restart that ends within the same slot can trust its store.
After any other restart it asks 2f + 1 members whether the validator has attested. We built it on top of the plan's code, so both have the same clock rules. It is commit `f0f3641`, and was then removed.

Each run had an 8-core machine of its own, with 60 operators, 4,000 validators and 128 slots of 3 s. The machines' speeds differed by up to 1.8 times. The old rule is at `74b6ee5`, and the plan at `448dae7`.
The reshuffle run is churn.yaml with no delays, and with one event in place of its own: `{at: 4.5, every: 39, do: reshuffle}`.

| Possible duties landed | Old fence | Rival | Plan |
|---|---|---|---|
| churn, seed 1 | 33.08% | 43.58% | **99.59%** |
| churn, seed 2 | not run | 42.47% | **98.89%** |
| churn, seed 3 | not run | 43.06% | **99.09%** |
| a reshuffle in every epoch | 100% | 100% | **62.24%** |

The plan landed every eligible duty in all four runs. Nothing was slashable in any run.
The rival gains little on churn. Its closed slot helps only if the return, plus the margin for clocks, falls between a deadline and the slot's end, and on churn that is 250 ms of each 3 s.
With Ethereum's times it would be 3 s of each 12, which is still shorter than most restarts. The rival had no model and no review, so its safety is unproved.

**The choice.** The plan. No rule can have both columns: a restore from before a reorg, on a node that shows the old branch, looks just like a harmless restart.
Restarts happen daily. On Ethereum, attesters are drawn again only by a reorg of more than an epoch.

## Smaller choices

- **When to write the plan.** With the first attestation data of the epoch: when its first block arrives, or the wait for it is over. We considered waiting for the second slot when the first has no block,
  since nodes might then differ on the source. But by then every node has had the last block of the epoch before for a whole slot, and the wait would widen the window in which a restart finds no plan. It was not built.
  [A review](../evidence/recovery-review.md) then showed what we had missed: a lagging node names an *older* source, and one such answer cost a member the epoch (wrong-plan-then-one-dead.yaml, 87 of 135 duties).
  So the latest possible source is still written at once, as is one that has long stood still. Any other waits for a second slot, and is not written while f + 1 members confirm a later one.
  Seed 6311000555 then showed a source that had *fallen* since the last epoch, for four slots. No chain's source falls, so such a plan now waits for the validator's own slot.
  That rule was too wide at first. In seed 7068870782 the *earlier* plan was the wrong one, and two members restarted while their next plans waited. So a source that is back at the one last signed does not wait that long.
  Nor does one that f + 1 other members have planned with (seed 7400001370).
- **Where.** In the slashing store's own entries, which grew from 82 to 103 bytes. The fsync before a partial then covers the plan too, and there is no second file to tear or to restore apart.
- **For each generation.** A member that is back with an old vault may adopt a low source from the old committee. That must not lower what it may plan for the new one.
  A generation that takes office after the start has no past, so its lowest source is its own low watermark. Without that, an import or a resharing would lock a validator out while the chain does not finalise.
- **Answers promise nothing.** The old answer closed a slot, and so had to wait for the deadline. A plan is a fact, so a member asks at once, and again each slot, three quarters of the way to the deadline.
  There the others have written theirs, and the slot's peak is over. Since `7cb5186` this is true of reports only: [a confirmation binds](lowest-source.md).
- **A validator that a reorg drops from the list keeps its slot**, and still gets a plan. The plan is also what carries its lowest source through a restart.

## What it costs elsewhere

calm.yaml cut to 8 slots, seed 9157, alternated three times with `59370f2` on a 32-core machine that ran nothing else. The new commit, `c2124f6`, also has the new formats, handshake and driver. Every duty landed.

| | `59370f2` | `c2124f6` |
|---|---|---|
| CPU a duty, ms | 6.9, 6.8, 6.4 | 7.7, 6.2, 6.5 |
| p99, ms | 322, 352, 310 | 512, 308, 348 |
| CPU of the whole run with its set-up, s | 788, 692, 645 | 903, 897, 887 |

The duties cost the same, within the noise. The set-up costs more. We did not profile that; [the new handshake](strangers.md) is known to cost a fifth more.

## What failed

- We dropped the question "has this slot begun?" to the beacon node, and with it, unnoticed, the check that the node was in sync. An operator with an optimistic node then signed a block that the others had decided.
  all-duties-across-a-fork.yaml caught it in the first run.
- Once small errors of a clock counted as healthy, the simulation found a duty that we had always lost: a clock steps back by 400 ms, over the slot's start, between the decision and the signature (seeds 83 and 7649).
  The signer refused, and nobody asked again. The engine now asks again.
- A list of attesters that was fetched while the node's head was two epochs behind was never checked against a later head. Under the old rule that cost some slots; with a plan it cost the epoch (seed 4000004542). A reorg of such a head now has the list fetched again. Our first fix did that at every such head, which a syncing spare would have turned into a flood of requests.

**Wrong guess.** We took the plan's fsync to be what makes it safe. It is not: a process that loses an unsynced plan does not own the epoch after its restart, so it cannot write another.
The fsync is what lets it go on after a power cut, and what makes `vouch` mean something.
