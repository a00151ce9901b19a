# Which models went with the witnesses

**2027-01-08**

`model/clearing` and twelve models of `model/pool` are deleted. They are in `943b0e31`, and older files of this journal name them.
Each control of theirs was read, to see whether its rule survives.

| Model | Rules that survive | Where those are now |
|---|---|---|
| `vote`, `takeover`, `dropped`, `unseen`, `noted`, `unfinished` | a stop needs the owner's proof | `pool/leaving.pml`; `noProof` of `chainlog` |
| `hot_key`, and the notices of `mandates` | the highest notice holds, and no thief can keep it out | `chainlog/guardian.go` |
| `delay` | the delay, cancellations, and that a new guardian waits | `chainlog/guardian.go` |
| `resharing` | a switch can always be finished, by later watermarks; the node must agree | `finishes_alone` and `oneWatermark` of `chainlog`; `noJustifiedSource` of its `shares.go` |
| `imports`, `waiting`, `quiet` | no history is lost, and each import has its own check | `keeps_history` of `chainlog`, and its `doppelganger.go` |
| `clearing/members.go` | only a cleared member plans, and 2f + 1 plans clear it | `chainlog/members.go` |
| `clearing/lineage.go`, and `adoptedClears`, `planClearsForGood` and `limitWaivesAll` | vouches, late shares, adopted and stored plans, and what a stored limit excuses | `startcheck`, which is `lineage.go` with switches and views |
| the rest of `clearing` | none | |

`mandates.pml` and `seats.pml` lost their votes, takeovers and second dealings.
`ending.pml`, `first_epoch.pml` and `shares.pml` keep theirs, since a migrated pool still has generations that were dealt twice, or after a takeover.

These rules survive, and now have only Go tests:

- A member that is not cleared signs a block only in an epoch that has a plan. `startcheck` has the rule, and no control for blocks alone.
- A plan that v0.1.0 left on the disk counts only once its generation is cleared.
- A shorter delay waits for the longer one.
- A member that would refuse the handover does not deal. That only refuses more.
