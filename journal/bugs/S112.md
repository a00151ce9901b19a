# S112: an import that had come back ended its check, although a fuller one was dropped unseen

**Status.** Fixed. It was a way round the fix of [S91](S91.md).

**Found by** [a reviewer of the key's life](../evidence/key-life-seventh-review.md), by reading and then by a test in virtual time. A tester who attacked S91 with real processes found it too, on their own.

**How it showed.** A second import logged a history up to epoch 1039. Its command then lost the members, and failed with a warning. The witnesses died, and a takeover dropped both imports.
`pool apply --dropped` brought back the first, which was all that the members had. They voted in epoch 1004. Nobody lied, and nobody was restored.

**Cause.** The log has an import that has come back only since the takeover, so it looked new. The model gave the member all dropped entries or none.

**Fix.** A member does not end its check by itself for an import that is among its own dropped entries. The commands go by the same rule: the status asks for an import, and that gets a watermark of its own.
`RETURN_LOOKS_NEW` of `waiting.pml` finds the bug.

**Cost.** A key whose import is dropped during its check needs its keystore and another `pool import`, also after `pool apply --dropped`. No format changes. A command of an earlier build does not see that the members wait.

**Limits.** A check that ended before the takeover was [S115](S115.md). Members that have lost their dropped entries are in [S118](S118.md).

**Tests.** `TestAnImportThatHasComeBackEndsNoCheckBesideAnUnseenHistory`, whose first case failed first. Its second has restored members, which signed nothing even before the fix.
`TestAnImportThatHasComeBackSignsOnceItIsImportedAgain` has the way on.

**Rerun**, with real processes (`9ffb00ba`, one run). In that tester's case the members never get the second entry, a takeover drops both imports, and `pool apply --dropped` is killed between the two. Before the fix they voted under the history, in 3 of 3 runs.
Now no check ended and nobody voted, in the four epochs after the kill or in the four after the command was run again. On that commit `pool status` still said "Wait" of that check, and asked for the import only in a note. The tester's case with restored members was not rerun.

**Attacked**, with real processes, and **got round** at `c14f668c`. Members that were restored from their vaults' backups had no dropped entries, and ended the check. The fence held them, and a plain refresh was refused. But with `--risk-slashing`, whose stated condition was true, the key voted 46 epochs under the logged history, 3 times of 3.
Members that had kept their folders refused that refresh, and signed nothing. The way on works: the status asks for an import, and the key then signs. Members that have restarted since the takeover still wait behind the fence.
