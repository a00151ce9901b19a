# S1: former members that came back from old disks signed beside their successors

**Status.** Fixed, but for the case that no rule can close: over f witnesses have lost the entry or lie, and all who know better are off. That is open, as [S26](S26.md).

**Found by** the independent reviews and fault tests of `c99aaf23`.

**How it showed.** One member was down during a move or a stop, and one was off afterwards. The other two were restored from before it. The three signed beside the new members, or beside the owner, and 7 validators were slashed. Nobody lied.

**Cause.** The signing limit is in the vault, and goes with a restore. A restored member heard of a resharing only from its old fellows. It ignored its own log, and asked no witness.

**Fix.** Rules 1 to 4 of model/clearing, which are rule 7 of `core/recovery`.

- After each start the guard writes no plan for a generation, and allows a block only under a found or adopted plan, until the generation is cleared.
- `node/clearing` and `logkeeper/witnesses.go` call the witnesses, fetch their entries and notices, and count their locks. That clears all that is not in doubt, also a share that comes later.
- 2f + 1 fellows that plan clear too, and so does a person's vouch. A member with no log has only these two ways.
- A member whose log has a later generation calls the members that the log names, for the certificate.
- A stored limit takes the place of rule 6 only for that very watermark.
- The lab's cuts and delays fall on these calls as on the links.

**Cost.**

- A member that starts while over f witnesses are out of reach stops at the epoch's end, unless 2f + 1 other members plan. With one member of four dead, that stops the validator. A pool whose witnesses are gone needs a takeover before its committees restart.
- A committee that restarts with an unfinished resharing, an unfinished stop or a takeover in the log from after its last plans waits for `pool resume`, `pool refresh` or a vouch.
  A validator that is not active yet has no plans, so this can befall it after a rolling restart too. So can the first start of this release in a pool that has had a takeover.
- A member that has stored a limit refuses a later watermark once that one's epoch has begun, or while its fence is over that source. The pool then logs another, or vouches.
- After `serve --stop` an operator knows no witnesses, so after a restart it needs 2f + 1 other members that plan.
- `splitkey vouch` now speaks for the vault too.
- Each start, and so each pause too, reads the log if that is not in memory: 0.7 s and 25 MiB for 40,000 validators, on a busy machine. It also makes one call to each witness. Operators take calls under each other's identities, and an earlier release is called with the reader key.
- The vault has two more optional fields.

No scenario of `make virtual-scenarios` was lost. Keys from the lab's dealer have no pool, and need no clearing.

Not measured: `churn.yaml` before and after, and a start of 600 operators at once.

**Tests.** `TestOldDiskImagesDoNotSignBesideTheNewMembers`, `TestMembersWithOldLogsAskTheWitnessesBeforeTheySign`, `TestRestoredMembersSignNothingOverAStopThatTheirLogsShow` and `TestScriptRestoredFormerMembersSignNothing` showed it.
The rules are held by `clearing_test.go` in `core/recovery` and `lab/virtual`, `logkeeper/witnesses_test.go`, `TestAStoredLimitTakesThePlaceOfRule6OnlyForThatVeryWatermark` and `TestHistoriesOfRestores`.
The mutants `a-start-clears`, `clearing-*` and `limit-waives-rule-6` take the fix out.

**Attacked.** The code was read against each rule of the model, and no difference was found. `TestDrawnOldDisksSignBesideNobody` runs whole operators: committees go back to any vault, store and log, among moves, refreshes, commands that are cut off, and takeovers that drop nothing. Nobody lies in it.
It found nothing in 90 histories, of which nine first needed their set-up mended. With the clearing taken out, 3 of 12 failed.
In those runs a takeover could make members the witnesses, whose restores the rules do not promise to bear. It now keeps the witnesses.
With real processes, a member with an empty store was cleared beside two witnesses of c99aaf23 and a dead one. Three whole old folders of c99aaf23 learned of their move from the one witness that knew, and nothing was slashed.
Found: [S18](S18.md). Also, `serve --stop` still printed that the validators keep running. It now says what a restart costs.
[S25](S25.md): a plan that c99aaf23 wrote counted as a clearing. That is fixed.
