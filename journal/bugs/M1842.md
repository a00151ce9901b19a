# M1842: an old program's restart, or one under a paused old keeper, was not checked

**Status.** Fixed. Found by the developer of [M1541](M1541.md). Case: restart-with-each-bad-setting.

**How it showed.** The manual had a container run its image's `/splitkey restart`, which is the old program. So nothing tried the new program's rules. And under a paused keeper, a worker of v0.3.0 stopped with none to follow.

**Cause.** The checks were the command's, and v0.3.0's worker does not ask its keeper.

**Fix.** The manual names `/program/splitkey`. Every worker runs `version` of the next program before it stops, and stays if that fails. So `version` makes the checks when its parent is a worker of another program file. Both ways read the keeper's state in /proc.

**Cost.** An upgrade asks the nodes twice, for five seconds at most each time. v0.3.0 drops the reason, and says that the new program "does not run". [M1840](M1840.md) is what is left.

**Tests.** `TestTheNextProgramChecksItselfForAWorker`, `TestAnUpgradeIsRefusedUnderAPausedKeeper`.
