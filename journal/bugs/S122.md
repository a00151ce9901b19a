# S122: a takeover that dropped a lost entry gave the clearing back

**Status.** Fixed. It was a gap in the fix of [S26](S26.md), and begins only where that bug has cleared the members.

**Found by** reading the trace of the drawn history 2,015,911, which had failed for [another reason](J14.md).

**How it showed.** Restored members were cleared while the witnesses had lost a stop. Its entry turned up, and they stopped. A takeover then dropped that entry, and they voted again, over the exported history.

**Cause.** A member made its late doubts anew from the log as it stood. And a takeover puts a generation in doubt only if the witnesses show it at a start.

**Fix.** Until its next start, a member keeps each watermark that its log has had. After that start, the takeover itself is in doubt.
The model finds the bug as `dropEndsDoubt`, and holds with the fix. The fix only refuses more.

**Cost.** A takeover no longer frees members that a thief has stopped with an old watermark. They wait for their fellows or for `pool refresh`, like those of [M20](M20.md).

**Tests.** `TestATakeoverThatDropsALostStopGivesNoClearingBack` (`internal/lab/virtual`) fails without the fix.

**Attacked** afterwards. Only read; no way round was seen.
