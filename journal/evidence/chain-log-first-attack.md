# A first attack on the chain's log

**2027-01-08.** A model that wrote none of the code read it against the design, rule by rule. The attacker had up to f liars, crashes, cuts, reorgs, restored disks and the hot key.

**Result:** The reading found no way to slash, or to lose a key, within the design's assumptions. It found one way to make restarts depend on a person for good, which is mended since.
Two smaller faults are mended, each with a test that failed before. All else here is from reading: no scenario was run.

## The rules

"Holds" means that the code does what the rule says, and that no attack on it was found. Paths are under `internal/`.

| Rule | Where | Verdict |
|---|---|---|
| 1. The word | `anchor.Run.Check`, `lane.List.Fetch` | Holds for readers. The contract was not read |
| 2. Lanes and seals | `keys/lane` | Holds. A seal has no chain id, as [decided](../decisions/chain-log.md) |
| 3. The fold | `poolstate.Apply`, `judgeHeader`, `CheckExpiry`, `applyMandate` | Holds. A void record changes only the charge. No verdict depends on a block's number, which the word does not cover |
| 4. Versions | `applyDelayed`, `Halted` | Holds. A halted reader's reach stops at the next record, so it gives no later view |
| 5. What counts from the head | `Tips.ToDeal`, `dkg.Session.Check`, `keymanager/exits.go` | Holds. `Roster.CheckFree` keeps a fork from giving an admitted id another identity |
| 6. Hot keys and the delay | `setHotKey`, `delay.go`, `rule.go` | Holds |
| 7. Copies | `logkeeper/follow.go`, `archive.go` | Holds |
| 8. Dealing | `dealing.Open`, `shareToDeal`, `proofMessage`, `dkg.Session.Check` | Holds, but see finding 5 |
| 9. Switches and pending shares | `applySwitches`, `dealing/expiry.go` | Holds. The session binds the expiry, so no honest holder drops a share whose switch can still land. Backups judged that less strictly: finding 3 |
| 10. First epochs | `State.begin`, `manifest.WatermarkOf`, `Backs` | Holds |
| 11. Handovers | `checkParties`, `hasBegun`, `checkSuccessors`, `Judge.accept`, `recovery/limit.go` | Holds. The limit is in the engine and on disk before the signature, and a failed save refuses the whole batch |
| 12. New shares, and erasure | `sharedb.Describe`, `Learn`, `Erase`, `Syncer.Proved` | Holds. Erasure takes every new member's proof of a certified share |
| 13. Readings | `execution.Read`, `checkDescent`, `ChainID` | Holds |
| 14. The reach | `anchor.Clock.Reach`, `readings.reach` | Holds. A failed fetch leaves the old mark |
| 15. Busy heads | `execution.Busy` | Holds |
| 16. Views | `startcheck/pool.go`, `slashing.View.Clears` | Holds. Each start draws a nonce, and the guard forgets all views |
| 17. Plans | `recovery.clearByPlans` | Holds. The person's vouch was not read |
| 18. Each import's check | `sharedb.checkOf`, `doppelganger.ByLogs` | Holds, but see findings 4 and 6 |
| 19. Histories | `planner.ImportHistory`, `checkImported` | Holds. A rival's switch with less history fails the command |
| 20. Inheritance | `State.begin`, `sharedb.Follow`, `coordinator.Stop` | Holds, but see finding 7 |
| 21. Claims | | Not read: they were being written |
| 22. Closing | `migration.DraftClosing` | Holds |
| 23. The old log's end | `poollog.Begin`, `logkeeper/oldlog.go`, `startcheck.vetted` | Holds as written, and the rule is too costly: finding 1 |
| 24. Plans as views | `checkOwn`, `clearByPlans` | Holds. The member still needs a view of its own |
| 25. Opening | `checkSwitch`, `migration.Opening` | Holds, but see finding 2 |
| 26. Schemes | `checkSwitch`, `lane.ClaimedSealer` | Holds: another scheme's switch or seal is void |

## Three things that had to be carried over

| What | Verdict |
|---|---|
| A member hands over only if the watermark and the new history cover its own certificate's floor | Yes, in `Judge.accept`, for each earlier generation in the vault and for stops too. `TestAHistoryThatOnlyOurCertificateHasHoldsUpTheHandover` has it |
| The old client's last vote raises no false alarm | Yes for an import on the lane, by another means: the check begins after the last epoch in which that vote can show. `TestAnImportsCheckBeginsOnceItsRecordIsFinalAndItsHistoryHasEnded` has it. **No** for an import of the old log: finding 4 |
| Zero and nil refuse, and old doppelganger states keep their meaning | Yes. A zero check, a zero view, a nil gate, no checker and a validator with no pool all refuse. The stored 0, 1 and 2 become passed, checking and detected, and `TestAVaultOfVersion2OpensWhole` has all three. The one exception is finding 6 |

## Findings, worst first

### 1. One entry after the closing takes the start check away for good (mended)

This and the next went with the closing mandate: see [the migration](../decisions/migration.md).

The old witnesses do not know that their log is closed. Until they upgrade, the hot key alone can log a further watermark for an imported key. So can a second `pool import` from a copy of the folder that is not marked yet.
Each witness then notes that height in its vault. After the upgrade `startcheck.vetted` finds the vault ahead of the closing, and refuses every view, its own and those for peers. Nothing ever lowers `PoolMark.OldLog`.

In a pool of four, that is every operator. A single restart still clears by the others' plans. But once over f members restart together, only a person's vouch brings the keys back, and that holds for keys made years later too. Nothing is slashed.

Stored tests show both halves: `TestALaneOpensOnlyOnceNoWitnessCanRunTheEarlierRelease` has the old fold take such an entry, and `node/startcheck` has a vault at height 8 get no view of a log that ends at 7. No test joins them, and no real witness was asked to vote for such an entry.

A way out, not searched: the opening mandate names the last position that the guardian has seen, and a vault up to that position counts as sound. A height alone cannot tell a later entry from a fork, so this belongs in the model first.

### 2. `pool migrate` never told of such an entry (mended)

It looked for entries after the closing only once all witnesses had upgraded. But the witnesses upgrade last, and an upgraded operator serves the old log only up to its closing. So in the documented order the doubt could not show, and the lane opened in silence.

Now each run names those keys, also while it waits for the witnesses, and says what finding 1 costs. **Still open:** the folder keeps no note of the doubt. An entry that comes after the last such run is never seen, and the run that opens the lane does not ask for `--accept` again.
A history in such an entry then rests on the members' certificates alone.

### 3. A backup could replace the only copy of a share (mended)

`splitkey backup` took a pending share in the older file for expired if the *vault* had followed the log past its expiry, and the log's *files* lacked the switch. Those files can be behind the vault, after a failed save or their loss.
An operator that was back from an old disk could then overwrite the backup that held its share. Now the files' own reach must pass the expiry too.

### 4. An import of the old log that is still under its check at the upgrade (mended)

Its check now begins an epoch later, with a least source that covers the skipped epoch. As found:

It keeps the old timing, and has no excuse for the old client's last vote. So a node that counts a vote in the epoch of its block raises the false alarm, and the second import that cures it must wait for the lane to open.

The release with `sharedb/lastvote.go` stores an excused sighting as a check that begins an epoch later. Here that becomes a plain check, which f + 1 verdicts end, where that release asks for 2f + 1. A detection in the first epoch yields to nobody here, which is stricter.
`pool migrate` could wait while a member's check is open, since its survey has that. But a key that is not active yet stays under its check, and must not hold up the pool.

### 5. The rehearsal does not look at the floor (mended)

It does now, but for a second import, whose history it cannot know. As found:

`Judge.Rehearse` lacks the check of the certificate's floor that `accept` has. So a switch can be logged that the members will not hand over until that floor has passed, up to 2,000 epochs later.
It takes a history from after the closing, or an overruled one. The key signs nothing under that floor anyway, so the cost is a late stop or move.

### 6. Another pool's log that is unread counts as empty (open)

`CheckNoOtherPoolHas` passes while another pool's files are loading, or its lane has not been read since a restore. It only backs up the claims, and refusing would let one pool hold up another's imports.

### 7. A history that a reorg has dropped is not inherited (as designed)

Members keep a history from the head for good, but a handover is held only to the log's. New members never hear of it. The import's command fails in that case, or sends its record again.

### 8. Two comments promised more than the code (reworded)

`logkeeper.ErrContradiction` said that we rest nothing on our records then. Handovers and certificates still go by `Final`, though a handover also needs the word of 2f others.
`LeastSource` was said to cover each vote from before the check. It goes by the earliest epoch in which the check can run, so it misses the last votes before one that began late. A surrounding vote would still need 2f + 1 members with a node that names an old source.

## Not read

The contracts and their twin; `pool/claims`, `sender`, `logcopy`, `survey`, the mender and most of the planner; the cryptography of `keys/dkg`; the old fold's rules; policies, placement, deposits and top-ups in `keys/poolstate`;
`core/recovery` and `core/slashing` beyond the start check and the limit; `logkeeper`'s passes and frames; `sharesync`'s rumours and withdrawals; the models.
