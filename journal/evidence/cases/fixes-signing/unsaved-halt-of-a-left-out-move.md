# Holders that cannot save their vaults sign on for a move that the migration has left out

**Harm.** Slashing: 6 of 6 validators, by double votes.

**Promise.** docs/pool.md says that upgraded holders which the log does not name "stop within two epochs".

**Trigger.**

1. On v0.2.0, keys move from the four witnesses to four newcomers, which upgrade. Three run `splitkey restart` once.
2. At those three, the volume of the folder fills. `data/` is on another, so the slashing store works.
3. The witnesses and the pool's machine go back to images from before the move, upgrade, and migrate.

The three read the opening, and log "a change of a pool's log is not in force here yet; we try again". They vote on beside the former members. The fourth, which has room, stops.
The restart gives them a kept pass, which outlasts a log that no longer lists their peers.

**Cause,** by reading. An opening lifts the need for a lease at once, in memory (`Guard.mayBeHalted`). A halted key is stopped in memory too, by `startcheck.haltedIn`. A left-out generation is stopped only by `sharedb.followOpening`, and `DB.Update` drops a change that it cannot save.
[stopped-holders-sign-a-left-out-move](stopped-holders-sign-a-left-out-move.md) has the same root, a fix to try, and a note on the restored witnesses.

**Runs.** 2 of 2 at 930fe9d1. With `--control` the volumes have room, and nobody is slashed (one run). v0.3.0 has it too: 3 of 6, in one run.

The script needs root and `unshare`, and takes v0.2.0's programs from `$SPLITKEY_OLD_BIN`.
