# S25: a plan that v0.1.0 has written counts as a clearing

**Status.** Open. It is what remains of [S1](S1.md) across the upgrade, and no worse than at c99aaf23.

**How it showed.** A guard opened a store of v0.1.0 with a plan from after a successor's watermark, and was cleared although the witnesses showed that watermark.
So former members that went back to old disks under that release, and planned there, go on after the upgrade until a certificate reaches them. Only the guard was run.

**Cause.** A plan for an epoch is taken to show that the member was cleared then. v0.1.0 planned with no clearing, and the store does not say who wrote a plan.

**Fix.** None yet, and none was tried. A lead: a new version of the store that marks the plans of a cleared member, or a note in the vault of the epoch of the first start with this release.
A committee with an unfinished resharing or stop in the log would then wait after its upgrade, for `pool resume`.

**Cost.** None so far.

**Tests.** `TestAPlanOfAReleaseWithNoClearingEndsNoDoubt`, which is marked as expected to fail.
