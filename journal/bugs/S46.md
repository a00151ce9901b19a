# S46: a thief of the hot key can deal anew a move that was ordered for a dropped sharing

**Status.** Open. It is what the fix of [S45](S45.md) has left, and is listed under the README's [known issues](../../README.md#known-issues).

**How it showed.** As in S45, `pool apply --dropped` ordered a dropped refresh again while a later move was unseen. Before the dropped sharing was logged, the hot key dealt that move from the restored members' old shares.
They then signed in the successors' epochs. With a guardian on another machine, the move is open from `pool apply` until the next `pool apply --dropped`.

**Cause.** The mandate is an ordinary resharing. Only commands know why it was ordered, and a thief passes no gate.

**What was considered.** None of these was built.

| Rule | Why not |
|---|---|
| The move names the one sharing that may close it | This would close it. No struct in a mandate can gain an optional field, so it takes a new version of the mandate |
| `pool apply --dropped` needs evidence too | Members that are in doubt or away can give none, so the usual way back would need the flag, and the thief would pass with it |
| Members that are not cleared do not deal | That ends `--risk-slashing`, which is the only way out after the witnesses are lost |

**Lead.** The first rule. A new version could also carry `--risk-slashing`, so that members could hold to the gate themselves.

**Tests.** `TestAThiefOfTheHotKeyDoesNotDealADroppedSharingAnew` (`internal/lab/virtual`) is marked as expected to fail.
