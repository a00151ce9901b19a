# M118: a key stayed stopped, and nobody was told, if the check of its mending import found it live

**Status.** Fixed. It was a gap in the fix of [M105](M105.md). **Found by** a tester who attacked that fix, with real processes.

**How it showed.** All four members had only their first shares. `pool import` certified those again, and the check found the key live elsewhere. The status did not say so, another import renewed nothing, and each `pool resume` failed.
While that check ran, the status also said that the key could sign.

**Cause.** Such shares have ended, so their members report a signing limit. The commands read the limit first, and then never the check.

**Fix.** They read the check first. A member that is under its check signs nothing, whatever its limit.

**Cost.** A member that has both now shows as under its check, and not as stopping. No format changes.

**Tests.** `TestADoppelgangerOfSharesThatWereCertifiedAgainIsShownAndMended` failed first. The tester's case was not rerun.

**Attacked** afterwards, with real processes. After the fix the status said LIVE ELSEWHERE, a further import began a new check, and the key signed again, with and without a takeover.

**Attacked** afterwards, with real processes. The tester's case was rerun with real processes. The status said that the key could not sign, a second import renewed the check, and the key voted again after `pool resume`.
