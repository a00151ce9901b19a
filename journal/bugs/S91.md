# S91: running members forgot a second import that a takeover dropped, and voted under its history

**Status.** Fixed. It is [S81](S81.md) with the restore before the takeover. By reading, `c06a5065` had it too.

**Found by** [a reviewer of a key's life](../evidence/key-life-fifth-review.md), by reading and then by a test in virtual time.

**How it showed.** A key was imported again, with a history up to epoch 1039. All members and the store went back to between the two imports. The members started, and waited for the fuller import, as they should.
A takeover then dropped that entry, and they voted in epoch 1004. Nobody lied. The same happened with no proofs in the log, and if the takeover dropped both imports.

**Cause.** `mayLackHistory` saw only the present log, so the doppelganger check ended. Members that run through a takeover stay cleared.

**Fix.** Two rules, both in `waiting.pml`.

- A member does not end its check by itself if a takeover has followed its import, or has dropped it. That needs neither a proof nor the dropped entry. `pool status` asks for another import, which covers the dropped watermarks ([S75](S75.md)).
- A member ends no check while its own dropped entries have a fuller import. Without this, the check ended once the first of two dropped imports was back, and the second not yet.

**Cost.** A key whose check a takeover interrupts needs its keystore and another `pool import`, even if nothing was dropped. So does a key whose members go back to a backup from during a check that a takeover has followed, if fewer than f + 1 are left to give their verdicts.
No format changes. Members of an earlier build do not wait.

**Limits.** By reading: an import that has come back looks new to a member that never had the dropped entries. If that member was restored since the takeover, it is not cleared, and the gate of S81 holds up the resharing that would clear it.
It also looked new to a running member that had missed only the fuller import ([S112](S112.md)).

**Tests.** In `internal/lab/virtual`: `TestRunningMembersKeepAHistoryThatATakeoverDrops` showed it. A case of `TestRunningMembersKeepADroppedHistory` fails for each rule taken out.
`TestAKeyWhoseCheckATakeoverInterruptsSignsOnceItIsImportedAgain` has the cost, and the way on.

**Attacked**, with real processes (`f6af1371`, `6ed68d93`). Keys whose check a takeover had interrupted signed once imported again, also beside a dead member or an open refresh. Members that had the dropped entries kept the history, also when `pool apply --dropped` was killed.
**There was a way round**, which a tester of imports found. Running members never got the second import's entry, a takeover dropped both imports, and that command was killed between the two. They voted under the history, in 3 of 3 runs. Restored members ended their check too, but were not cleared.
The fix of [S112](S112.md) has closed it: in one run of the same script on `9ffb00ba`, no check ended and nobody voted.
Also, `pool status` said "Wait" of a check that would never end, and asked for the import only in a note. Committees of 7 and mixed builds were not tried.
