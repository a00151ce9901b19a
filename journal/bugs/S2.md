# S2: a member that was two generations behind was told, and signed on

**Status.** Fixed.

**Found by** the independent reviews and fault tests of `c99aaf23`.

**How it showed.** Restored former members learned of generation 2, and signed beside generation 1 until that watermark. Five validators were slashed.

**Cause.** The newest certificate's watermark became the limit, and it may lie ahead.

**Fix.** One rule serves S2, S8, S10 and S14: an old share stops at the earliest watermark that any successor can have, or at once if that is not known (`sharedb/ending.go`, `model/pool/ending.pml`).
The share is marked as superseded. No lower limit is stored, since a stored limit lets a member hand over without rule 6. Two generations behind, the one between has taken office, so the share stops at once.

One restored member with 1,500 validators had lacked 21 limits for four slots. By our reading, the certificates overran the inbox's allowance, and four slots is the time to the next round of questions. That run was not repeated.
A member with no log never asked again at all. Now any member asks until the certificate has come (`keymanager/rumours.go`). The allowance is unchanged, so a lost certificate still takes up to four slots for each try.

**Cost.** None for a committee that works: its old shares have ended by then.

**Tests.** `TestOldSharesStopOnceAPeerTellsOfAnyLaterGeneration`, `TestAMemberAsksAgainForACertificateThatWasLost`, `TestAnOldShareStopsAtOnceTwoGenerationsBehind`. The fix of [S1](S1.md) alone also passes the first.

**Attacked.** Read for limits that a later certificate could raise or stand in for, and run in the histories of `TestDrawnOldDisksSignBesideNobody` (see [S1](S1.md)). Nothing was found.
