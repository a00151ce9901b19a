# S113: restored members finished a logged move by themselves, beside a branch that had given its key to others

**Status.** Fixed. It was a limit of the fix of [S100](S100.md).

**Found by** the developer of S100, by reading. [A reviewer](../evidence/key-life-seventh-review.md) showed it in virtual time.

**How it showed.** All in one epoch. A move was logged, and its command died. A takeover dropped it unseen, and the keys moved to a second list. The former members went back to old disks, and a second takeover kept the first move.
They [began that handover themselves](M45.md), and the first list got its certificates too. No command had asked for that, and nobody lied.

**Cause.** Only commands ask for evidence. Members that begin a handover, or follow a fellow's, ask no folder.

**Fix.** Rule 14 of the key manager. With no command, a member hands over for a sharing from before the last takeover only if it is cleared, or has handed over already. That holds for a sharing that has come back too.
So 2f + 1 such handovers are the evidence that a command would ask for. `DOUBT_IS_IGNORED` of `unfinished.pml` finds the bug.

**Cost.** If a takeover comes while a resharing is open, former members that are not cleared wait for `pool resume`, as before the fixes of [M1](M1.md) and M45. So they do when that generation is dealt again. No format changes.

**Limits.** A thief of the hot key could ask as a command does. That is fixed too: [S114](S114.md).

**Tests.** `TestRestoredMembersBeginNoHandoverThatASecondTakeoverHasKept` (`internal/lab/virtual`), which failed first. It ends before either list signs.
No test has a fellow's request, or a sharing that has come back.

**Attacked** by reading, which found no way round. Only its cost was tried with real processes: a move's command was killed and a takeover followed, four times, twice with a restart of the former members. After `pool resume` each key attested, with one committee. The case of two takeovers was not run.
