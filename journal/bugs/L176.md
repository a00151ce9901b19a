# L176: a certificate that turned up during a migration left its key unable to move or exit

**Status.** Fixed.

**How it showed.** Only an absent member had a move's certificate, so the opening called that move unfinished. The member came back before the opening was final, and gave the others the certificate. Afterwards no exit and no resharing of that key succeeded.

**Cause.** The opening dropped the generation's old watermarks, so the log backed no old certificate. Members that had one made no new one.

**Fix.** Such a generation keeps them, and backs a certificate of either release.

**Test.** `TestACertificateThatTurnsUpAfterTheDraftStillCounts`, which failed first.
