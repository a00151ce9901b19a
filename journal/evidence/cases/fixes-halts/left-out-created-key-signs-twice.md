# After a migration that leaves out a key's creation and move, restored former members get it slashed

**Kind:** slashing. No liar, no vouch, no flag, and no member on an old release at the end.

**Promise:** P1, B10, and docs/safety.md#the-start-check ("any number of former members may be restored"). S515 covers only the time before the migration, and images of at most two epochs.

**Trigger:** On v0.2.0 a key is created at four members and moved to four newcomers, who upgrade. The witnesses and the pool's machine are restored to before the creation, make one more change on v0.2.0, upgrade and migrate. `pool migrate` exits 0 with no doubt. The former members return on this release from images of before the move, over ten epochs old. Both committees sign, and the chain slashes 6 of 6 keys for a double vote.

**Cause:** `CertifiedShare.isEndedBy` (internal/keys/sharedb/halt.go) spares a generated key that the opened log lacks: "Nobody else can come by a generated key". But a left-out move gives it a second committee, and both are spared. The opening then lifts the rule that views pass only a key in use (`Guard.trustsViews` is true once `HasOpening`), although this log can show no move of a key that it lacks. `startcheck.vetted` compares only heights, so a fork that is as long gets past it (`--no-fork` is safe).

**A fix to try:** keep the idle rule for each generation of the old log whose validator the opened log lacks, or end such shares as for imports.

docs/pool.md says that the migration assumes at most f witnesses to have lost entries, which this script exceeds, as do those of S1513 and S1700. takeover-drops-created-key-signs-twice has the same cause, and restores no witness. If the former members answer the migration, it doubts the keys.
