# `pool migrate --accept` does not halt a created key that the log lacks, and a later restore slashes it

**Kind:** slashing, and a wrong answer. It is the stronger form of left-out-created-key-signs-twice: no witness is restored, and all operators are up at the migration.

**Promise:** P156, P1, B10. The command says of each key "others may hold it", and that an accepted one is "HALTED FOR GOOD, and signs only its exit".

**Trigger:** On v0.2.0 keys are created and moved, and `pool takeover --keep` drops both changes. All upgrade. `pool migrate --accept KEY…` exits 0 and names no halted key, and all six keys go on attesting. Three former members are then restored to before the move. The chain slashes 6 of 6 within four epochs. With `--no-migration` the same restore is safe.

**Cause:** `OldLog.halted` (internal/pool/migration/doubts.go) names halts by position in the kept log, so it silently drops the halt of a key that this log lacks. `CertifiedShare.isEndedBy` (internal/keys/sharedb/halt.go) spares such a key if it is generated. `Guard.trustsViews` then passes images of any age, since the lane has an opening.

**A fix to try:** end each old share whose validator the opened log lacks, at least if its generation is over 0 or the key is accepted. Keep the idle rule for the rest.
