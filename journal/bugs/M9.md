# M9: An adopted plan is not saved, so an ordinary stop fences the member again

**Status.** Open. Found at `c99aaf23`, and listed under the README's [known issues](../../README.md#known-issues).

**How it showed.** An adopted plan is not saved, so an ordinary stop fences the member again. Breaks P4, and P18 of [the promises](../evidence/promises.md).

**Cause.** `recovery.adopt` writes only in an epoch that it owns.

**Lead.** Store it, marked as adopted. That was searched (`keep-adopted`), but not beside a vouch or S1's rules.

**Tests.** Marked as expected to fail: `TestAnAdoptedPlanOutlastsAnOrdinaryStop` (`internal/lab/virtual`).
