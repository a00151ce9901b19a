# W76: a member with a full log blamed the witnesses when it refused a handover

**Status.** Fixed. It came with the fix of [S87](S87.md), and was in no release.

**Found by** a reviewer of the fix of [S72](S72.md), by reading.

**How it showed.** In virtual time, a member restarted with a full log while a move was open. All witnesses ran. It refused the handover, and said that too few of them had answered, and to check that it could reach them.

**Cause.** The key manager knew only that it had no heard log, and named one of five reasons for that.

**Fix.** The clearing says which it is, and what ends it: a full log, silent witnesses by name, witnesses that have lost entries, a second import that was locked at the start, or a log that is not read yet.
The warning of an imported key that waits now names a full log too, and points to the status.

**Cost.** None. The same requests are refused.

**Tests.** `TestAMemberWithAFullLogSaysSoWhenItRefusesAHandover` (`internal/lab/virtual`). The test of S87 has the silent witnesses. No test has the other three reasons.

**Attacked.** With real processes, four restarted members that were cut off from the witnesses refused the handover and named all four, and finished it once the links were back.
The other reasons were only read. Witnesses that have lost entries are asked anew in each slot, and a refusal during that asking still calls them silent. That was not run.
