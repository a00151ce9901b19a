# M547: a key that becomes active during the upgrade signs nothing until the migration

**Status.** Open, and listed under the [known issues](../../docs/limits.md#known-issues).

Case: queued-key-waits-for-migration

**Found by** an outside tester.

**How it showed.** Five operators upgraded one at a time. A key then became active whose committee differed from the others' by one member. It landed nothing until `pool migrate`. v0.3.0 did not have this.

**Cause.** The fix of [S503](S503.md) passes a key that was never active only if the same members have planned lately for another key.

**Fix.** None. The tester proposed a recent plan of any key of the pool. We did not build that, since by reading it can slash: a restored image gets such a plan from a healthy committee's 2f + 1 plans, and has it at its next start. A safe rule needs evidence in the store that the disk has never rested since it got the share.

**Cost.** None.

**Test.** Marked as expected to fail: `TestAQueuedKeyWithACommitteeOfItsOwnPassesOnADiskThatNeverRested`.
