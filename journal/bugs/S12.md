# S12: the verdicts of a first doppelganger check ended the second

**Status.** Fixed.

**Found by** the independent reviews and fault tests of `c99aaf23`.

**How it showed.** Two members cleared a key and two saw it live. One of the latter was away during the second check, and the first two then cleared it, while the key was still live.

**Cause.** "Cleared" named no check, and a member that had cleared a key never checked again.

**Fix.** A verdict is now a generation count with no open check, and names its import ([S3](S3.md)). A member that has cleared a key checks again for each later import.

**Cost.** v0.1.0 names no import. Verdicts are exchanged with it only for a key that the log shows to have been imported once, with no takeover. For any other key, a member that has missed its check waits until it and f + 1 others are upgraded.

**Tests.** `TestTheVerdictsOfAFirstCheckDoNotEndASecond`, `TestAVerdictCountsOnlyForTheImportThatItNames`.

**Attacked.** By reading only. `wasImportedOnce` trusts a log that may be old. But a member takes no certificate that its log does not back, so one that has a second import also sees two, and takes no verdict without a name.
A member that has only the first import, and an old log, is held by [S17](S17.md). Nothing else was found. No test ran v0.1.0 beside this release.
