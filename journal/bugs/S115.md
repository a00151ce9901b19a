# S115: members ended their check although the log had a fuller import, if that entry had reached only witnesses that had died

**Status.** Fixed.

**Found by** [a reviewer of the key's life](../evidence/key-life-seventh-review.md), as the control of [S112](S112.md)'s test.

**How it showed.** A second import logged a history up to epoch 1039, under witnesses that were no members. Its command then lost the members, and the witnesses died before any member had asked them.
The members voted in epoch 1004. Nobody lied or was restored. The command had failed, and had said that the key may sign from epoch 1003 on.

**Cause.** A member needed the witnesses' answer since its last start, and no later one. So it ended the check on a copy of the log that was epochs old.

**Fix.** A member ends a check by itself only once 2f + 1 witnesses have answered a hearing that began after its last quiet epoch (`clearing.Asker.HeardIn`). A lock on a second import counts, as at a start. Every earlier rule still applies.
The verdicts of f + 1 members need no such hearing, since an honest one among them has had it. `HEARD_ONCE` of `quiet.pml` finds the bug.

**Cost.** An imported key does not start while its members cannot reach 2f + 1 witnesses, and starts by itself once they can. The operator logs a warning after an epoch of that. `pool status` has no finding of its own for it.
Otherwise a check ends one hearing later. By reading, that is one call to each witness and to some bystanders, and 0.3 s more if one is silent. A member makes at most one such hearing for a pool in an epoch.
No format changes. Members of an earlier build do not wait.

**Limits.** No rule helps a command that dies before its entry, or that logs it once the last quiet epoch is over. So an import that has failed must be run again in any case. Over f witnesses that have lost the entry are [S26](S26.md).

**Tests.** In `internal/lab/virtual`: `TestRunningMembersEndNoCheckWhileOnlyDeadWitnessesHaveAFullerImport` showed it, and catches the mutant `import-check-ends-on-an-old-log`. `TestACheckEndsOnceEnoughWitnessesAreBack` has the cost, and the way on.
The operators of `internal/lab/histories` and of the simulation make no such hearing. The usual histories also passed in one trial in which theirs did.

**Rerun**, with real processes, once each. The members were cut off from the witnesses, and from the second import's command. Before the fix they voted under the history. With it they did not, neither while cut off nor once linked again.
With no second import, the key waited while they were cut off, and voted once they were linked. Nobody else has attacked the fix.
