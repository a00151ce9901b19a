# S14: `pool refresh` brought an ended generation back to life

**Status.** Fixed.

**Found by** the independent reviews and fault tests of `c99aaf23`.

**How it showed.** With two present members away, the command dealt the generation before again, to members that had lost their limits. Six validators were slashed.

**Cause.** `generationToDealAgain` passed over a silent generation as if it were lost. And a fresh share signed while the log had only one later generation.

**Fix.** The command deals a generation again only if a threshold of its members, and of each later generation's, has answered. By the rule of [S2](S2.md), a share that is certified while the log has a later generation signs only if its limit lies at that generation's first watermark.

**Cost.** Such a share signs nothing until the next generation takes office, even if that never had a certificate. If over f members of a later generation are silent, no earlier one is dealt again.

**Tests.** `TestARefreshDoesNotBringAnEndedGenerationBackToLife`, `TestAShareThatComesAfterItsSuccessorsWereLoggedSignsNothing`, `TestNoEarlierGenerationIsDealtAgainWhileTheNewestIsOnlySilent`.

**Attacked.** Read, and run in the histories of `TestDrawnOldDisksSignBesideNobody`, in which whole committees lose their shares before a refresh (see [S1](S1.md)). A share that is dealt after a takeover has dropped its successors is in no doubt: that is [S18](S18.md).
