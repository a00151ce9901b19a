# Holders that have stopped serving a pool sign on for a move that its migration has left out

**Harm.** Slashing: 6 of 6 validators, by double votes.

**Promise.** docs/pool.md says of holders that the log does not name: "Upgraded ones stop within two epochs, even with no execution node, unless they know neither the guardian nor the witnesses." These know both, and have read the opening.

**Trigger.**

1. On v0.2.0, keys move from the four witnesses to four other operators, which upgrade.
2. Three of those run `splitkey serve --stop`, and go on doing their duties, as its help says. The fourth is down.
3. The witnesses and the pool's machine go back to images from before the move, which are over two epochs old, and upgrade.
4. `pool migrate` succeeds with no flag and no warning. Both committees then vote.

Step 3 exceeds the migration's own assumption of at most f witnesses that lose entries. It is the case for which docs/safety.md, "Before a pool's migration", has the leases.

**Cause,** by reading. The start check follows stopped pools (`logkeeper.WithStopped`), so the guard gets `Head{Opened: true}`, and `mayBeHalted` asks for no more lease. `startcheck.haltedIn` lists only keys that the opening calls halted.
A left-out generation is ended only by `sharedb.followOpening`. `sharesync.followLogs` runs that for `Logs.Pools()`, which lacks stopped pools.

**A fix to try.** Have `haltedIn` also list each generation in the vault that is of the old log, and whose sharing the opened state lacks. That would also mend [unsaved-halt-of-a-left-out-move](unsaved-halt-of-a-left-out-move.md).

**Runs.** 2 of 2 at 930fe9d1. With `--control` the holders go on serving, and nobody is slashed (one run). v0.3.0 has it too: 6 of 6, in one run.
If the holders were admitted after the images, they stopped, in two runs. The likely reason is that the migrated log no longer lists the peers whose views had passed them.

The script takes v0.2.0's programs from `$SPLITKEY_OLD_BIN`.
