# S181: former members sign on for a key that the guardian accepts at the migration

**Status.** Fixed.

**How it shows.** The old log lacks a certified move, as after a takeover, and a threshold of the former members are back from older disks. The one that remembers raises a doubt, and the guardian accepts the key.
The lane then names the former members, so the chain clears them, and they sign past their handover. Successors that still run can sign otherwise.

**The fix.** The opening names each accepted key whose holders are in doubt, and the fold marks it halted. A member whose log shows that follows no plan of the key, and nothing clears it. The fold takes no move or stop of it. It can still exit.
Until the migration the old log has forked, which the start check assumes it has not.

**Other options.** To treat the key as ended by a switch would let a vouch or three fellows' plans clear it, and would not stop a member that was cleared so before the opening.
To halt only after a takeover would spare the keys that one liar accuses, but over f restored witnesses lose a move with no takeover. So a liar can force the exit of its keys, unless it is replaced or off ([M421](M421.md)).

**A wrong guess.** The first try changed nothing for running members: the opening lies after their start, so their view stayed the same and was not read again.

**Tests.** `TestAnAcceptedKeysFormerMembersSignNothingAfterTheirHandover`, the model's control `haltsNothing`, and the mutant `migrate-halts-nothing`.
