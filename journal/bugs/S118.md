# S118: members that are restored after an import has come back end their check beside an unseen history

**Status.** Open for a later watermark of a sharing. Fixed for its first, which is the case that was found. It is a way round the fix of [S112](S112.md).

**Found by** a tester of that fix, with real processes.

**How it shows.** As in S112, an import that fails leaves a history to witnesses that die, a takeover drops every import, and the earlier ones come back. The members are then restored from backups of their vaults.
They end their check, and wait only behind the fence. After `pool refresh --risk-slashing`, whose condition was true, they voted in epoch 1021, under a history up to 1067. Without that flag they signed nothing.

**Cause.** Only a member's own dropped entries told it that its import had come back, and no backup has those.

**Fix.** A sharing comes back by a mandate that says so. The log's state now keeps that mark, and `HasTakeoverAfter` holds for that sharing's first watermark, for members and commands alike.
`RETURN_IS_UNMARKED` of [`waiting.pml`](../../model/pool/README.md#waitingpml) finds the bug.

**Cost.** Restored members wait for another import, as the others do since S112. No format changes.

**What is open.** A later watermark comes back with no mandate, so the log cannot tell it from a new import. If the members hold such a one, they vote in epoch 1007, under a history up to 1039. `LOSES_DROPPED` finds that in the model.
By reading, the mark is also missing if a dropped sharing closes a move whose mandate does not name it.

**Lead.** End no check for any watermark of a sharing that has come back, or is from before the last takeover, and have `pool import` deal a new sharing then. That was considered, and not tried:
it does more than refuse, since each such import would need a mandate and a dealing while the former witnesses may be unheard. Without the dealing, the search for an unused watermark in `certifyFirst` would never end.

**Tests.** In `internal/lab/virtual`, `TestRestoredMembersEndNoCheckForASharingThatHasComeBack` fails without the fix. `TestRestoredMembersEndNoCheckForALaterWatermarkThatHasComeBack` is marked as expected to fail. Nobody else has attacked the fix.
The tester's case was run once more with real processes: the members refused the risked refresh, and signed nothing.
