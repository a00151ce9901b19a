# One halted key ends the lease of members that have nothing to do with it

**Harm.** Missed duties: 4 of 4 healthy keys stop, and stay stopped for the rest of the run. Nothing is slashable.

**Promise.** docs/safety.md gives a member its lease if the lane, as f + 1 witnesses have read it, "has no opening that halts one of its keys or leaves out one of its moves". docs/pool.md says of the migration that healthy committees sign throughout.

**Trigger.** All operators upgrade from v0.2.0, the witnesses last. Two members of a committee lose their execution node, and sign on under the witnesses' lease. The guardian migrates with `--accept` for one key of another committee, which shares no member with theirs. They stop, although all four witnesses read the lane and answer.

**Cause,** by reading. `logkeeper.openingsFor` sets `Halts` if any key in `state.Concerning(operator)` is halted. `Concerning` yields every halted key for every operator, "of which anybody may hold a share". So all witnesses object to every caller, and `lease.isRefused` holds until the process ends.

**A fix to try.** A witness cannot know who holds a halted key, but the caller knows its own. Have the witness name the halted keys, or the caller ask about its own. Otherwise the documents should say that any halt stops each member that cannot read the lane.

**Runs.** 2 of 2 at 930fe9d1. With `--control` the migration halts nothing, and no key stops (one run). v0.3.0 does not have it: no key stopped, in one run.

The script takes v0.2.0's programs from `$SPLITKEY_OLD_BIN`.
