# S115: members end their check although the log has a fuller import, if that entry has reached only witnesses that have died

**Status.** Open.

**Found by** [a reviewer of the key's life](../evidence/key-life-seventh-review.md), as the control of [S112](S112.md)'s test.

**How it shows.** A second import logs a history up to epoch 1039, under witnesses that are no members. Its command then loses the members, and the witnesses die before any member has asked them.
The members vote in epoch 1004. Nobody lies or is restored. The command has failed, and has said that the key may sign from epoch 1003 on.

**Cause.** A member needs the witnesses' answer since its last start, and no later one. So it ends the check on a copy of the log that is epochs old.

**Lead.** End a check only once 2f + 1 witnesses have answered since its last quiet epoch ended. Each first start of an imported key would then wait for the witnesses. That was not tried.
No rule helps a command that dies just before its entry, so an import that has failed must be run again in any case.

**Tests.** `TestRunningMembersEndNoCheckWhileOnlyDeadWitnessesHaveAFullerImport` (`internal/lab/virtual`) is marked as expected to fail.
