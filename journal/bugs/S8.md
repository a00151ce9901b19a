# S8: a member that was told of a second dealing signed on

**Status.** Fixed.

**Found by** the independent reviews and fault tests of `c99aaf23`.

**How it showed.** Restored former members got the second dealing's certificate, and signed up to its watermark beside the first dealing's shares. Five validators were slashed.

**Cause.** Peers send the latest certificate, and its watermark became the limit. A later watermark of the same sharing, or one after a takeover, did the same.

**Fix.** The rule of [S2](S2.md). A member with no limit stops at once unless its log shows that the certificate has the generation's first watermark. A member with a limit stops at once if the generation was dealt again, and its limit lies after the first watermark.
A member that has itself handed over at a later watermark of the same sharing keeps that limit, or every second try of a resharing would cost duties. If such a member is back from an old disk, only its doubt (S1) keeps it from signing.

**Cost.** A member that did not hand over loses the rest of one epoch after a second watermark, after any takeover, or while its log lags. All former members lose it if a first dealing never took office and the generation is dealt again.

**Tests.** `TestOldSharesStopOnceAPeerTellsOfAGenerationThatWasDealtAgain`, `TestAnOldShareStopsAtOnceUnlessItsCertificateHasTheEarliestWatermark`, `TestARestoredMemberThatHandsOverToASecondDealingStopsOnceItIsTold`. `TestAFailedWatermarkCostsThoseThatHandOverNoDuty` bounds the cost.

**Attacked.** Read for a restored member that hands over at a later watermark. Only its own plan for that epoch, its fellows or a vouch end its doubt, and a vouch for a restored vault is false. `TestDrawnOldDisksSignBesideNobody` cuts handovers off and resumes them (see [S1](S1.md)). Nothing was found.
