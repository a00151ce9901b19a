# The lowest source: a way back from a plan that was never used

**2027-01-05 · commit 2bbd5e2 · holds**

**Result:** Only signing, confirming or adopting a plan now binds a member to its source, and a lowest source can fall by the other members' reports. Two nodes of four that name a higher source for an epoch cost that epoch, where they cost every later one until finality.
Spin finds the rule safe, and breaks each of its 15 weakenings. Two lock-outs remain.

**Problem.** Under [the epoch plan](epoch-plan.md), *writing* a plan raised a member's lowest source for good. While the chain finalises, that costs nothing, since the next epoch's source is higher anyway.
Without finality it locked committees out, though nothing had been signed. Each case began as a test of whole operators in virtual time (`internal/lab/virtual/finality_test.go`), with 16 validators on four members:

| Without finality | Before (`20e6928`) | After |
|---|---|---|
| Two nodes name a higher source for one epoch, and return | 0 of 32 later attestations | 32 of 32 |
| The same, and one of the two members restarts in that epoch. Later a healthy member dies | 0 of 32 | 32 of 32 |
| The same, both members restart, and a person then vouches for one of them | 0 of 17 after the vouch | 17 of 17 |
| A member is back with an empty store, and its peers' plans agree on the source but not on the slot. Later one peer dies | 0 of 32 | 32 of 32 |
| `scenarios/found/old-source.yaml`: one node of seven lags through two slots, and two members are dead | 3 of 21 | 21 of 21, with real processes too |
| A vouch for a store that was created empty 9 s before | accepted | refused, also after another restart |

## The rule

[recovery/doc.go](../../internal/core/recovery/doc.go) has the rule and its proof. The invariant is now that the sources of *signatures* never fall. It used to be those of chosen plans.

| Option | Outcome |
|---|---|
| Writing a plan binds (the old rule) | safe, and locks out as above |
| Only signing binds | the obvious cure. A member confirms a plan, another adopts it and signs, and the confirmer goes back: a surrounding vote after 49,449 states (`CONFIRMER_GOES_BACK`) |
| **Signing, confirming and adopting bind; reports let the lowest source fall** | chosen |

Since a confirmation now binds, nobody may ask for one lightly. So an adoption has two steps: reports, which bind nobody, and then confirmations of a plan that 2f + 1 reports show and the asker's own node bears out.
That costs an adoption one more round trip, and at most one fsync at each peer.

## Smaller choices

- **One frame gives every report.** A member's report for *any* past epoch is its lowest source. So the answer carries the latest epoch, and for each validator the lowest source and the plan. The request names no epoch,
  and the asker picks the report for the epoch in which its own lowest source was set. A request for each such epoch would have needed a list of epochs, or several frames.
- **The guard keeps the lowest source.** The signer runs beside the engine. If the engine learnt of a signature only afterwards, it could enter the next epoch and report a source under that signature's.
  So one lock covers "is this the latest epoch?", the record of the vote, and the lowest source.
- **A fall does not end the asking.** After a start, a member asks in each epoch until a plan has set its lowest source again. A fall can stop halfway, at the source of another misled member's plan, and the next epoch's reports finish it.
- **Reports carry the source that the sender's node names.** That cured old-source.yaml. There all members delayed their plans in the first slot, so the lagging one saw no later *plan* until it had written its own.
- **The source is asked for after the deadline too.** An adoption now needs our own node's source. A member that starts late in a slot would otherwise begin to adopt only when the next block comes.

## The vouch

A vouch used to go by the last plan on the disk, so it could not free a member from a plan that was never used. It now goes by the highest source that was signed or confirmed.

- The signed source was in the low watermark already, so a partial costs no more than before. The confirmed source is a new field, and the store's entries grew from 103 to 116 bytes.
  It cannot be the watermark's own source: that never falls, so a member that had only confirmed could never sign the lower source again.
- A confirmation always waits for a commit of the store. A commit with nothing new does no I/O, and it also covers a vote that the signer has recorded but not yet synced.
- **Is the store older than the share?** We considered marking the vault's shares as "older than this store" when a store is created. That fails open: a vault that is restored *after* that moment has unmarked shares.
  So the store is told of each share that arrives while it is open, and of each vote. Anything else is refused. A dealer's shares, as in the devnet, are refused until their first vote.

The model found two more conditions, which we had only suspected:

- The start epoch may lie up to a second ahead. A vouch in that second lowered the report for the epoch before, which a later start could still confirm in (`VOUCH_BEFORE_EPOCH`). A vouch now waits until its epoch has begun.
- An emptied store that has since recorded a vote knows the highest source, but not our lost plan for that same epoch. Two such members could write a second plan, and a double vote followed (`VOUCH_OWNS_VOTED_EPOCH`).

## What the simulation found

Seeds from 7,000,000,000 run for 20 to 40 epochs, with finality coming and going. Of the first 560, at the rule's first commit, none was slashable and three missed a duty.

- **Seed 7000000304: a bug that real networks would meet.** Without finality a plan may wait for the epoch's second slot. Two members whose block came late decided on the others' value 50 ms before they wrote their plans.
  The signer refused, and nobody asked it again. The engine now asks again once a plan allows the vote, which also helps a member that adopts in the middle of a slot.
- **Seeds 7000000212 and 7000000500: the first lock-out, by a road that we had not seen.** Two nodes of four name a higher source. The other two members then take their own nodes for lagging, and delay their plans.
  One member of each pair restarts, so f + 1 have started with the higher plan or none. The simulation had called the second restart harmless, and now counts a delaying member that starts as faulty for that epoch, if f + 1 members start in it.
  We kept the delay. A member cannot tell this case from old-source.yaml with f liars in place of the dead members, and there a plan that is written at once costs the epoch with only f faulty.
  Two things did change. The delay ends once the validator's slot is past. And the log no longer advises a vouch in this case, but says to compare the nodes.
- **Seeds 7000004229, 7000004685 and 7000006081,** from a later run of thousands. A member restarts, and the next block is an epoch's first. A new stream of events names no root, so the member did not know the head before that block,
  and refused the others' target. It now takes that head from attestation data.
- **Their traces showed a bug of this very change.** A request for the source after the deadline had the deadline as its timeout. It failed at once, and was repeated every 400 ms until the slot ended. No test had noticed, since the next slot made up for it.

At `2bbd5e2`, 499 new seeds had 339,656 duties, and none failed. 78% of those duties had consensus on, and 29% had to land.

The range has teeth. Six of the new mutants were each given 120 of its seeds, and four got a validator slashed: `signer-goes-back`, `few-reports`, `start-believes-unused` and `vouch-for-an-empty-store`.
`confirmer-goes-back` and `lowest-reported-with-no-plan` survived. Unit tests catch all 19, and `make mutants` runs those.
Two older mutants, `few-confirmations` and `adopts-an-earlier-epoch`, now survive 1,200 seeds, since honest members confirm so much less. They too are caught by a unit test, and in the model.

churn.yaml at `4b21b7c`, seeds 1 to 3, landed 99.39, 98.70 and 99.09% of its possible duties, just as under the old rule.

## What remains

- f + 1 members start in one epoch, each with no plan or with too high a plan: a person must vouch.
- A partial or a confirmation of too high a source has left f + 1 members: only finality helps. A liar can ask for confirmations, and then report high itself. So in a committee of four, one liar and one misled node are enough.
  The misled member cannot tell that from a signature that exists.

**Wrong guesses.**

- We expected "nothing is confirmed over a limit" to be needed for safety. With that check off, Spin found nothing in 15 million states, since the limit already covers the latest plan. The check stays as a second line, with a test.
- `PLAN_OLD_EPOCH`, a weakening of the old model, no longer breaks anything: a plan for an earlier epoch cannot be signed under or confirmed. It has left the model.
- A reduction of the model once *raised* its count of states, from 43,525 to 62,508. Spin had expanded an inline's argument that held a conditional expression, and members then lagged where they should not. The model now passes a variable.
