# M547: a key that became active during the upgrade signed nothing until the migration

**Status.** Fixed, but for members with no active key at all: [M1040](M1040.md).

Case: queued-key-waits-for-migration

**Found by** an outside tester.

**How it showed.** Five operators upgraded one at a time. A key then became active whose committee differed from the others' by one member. It landed nothing until `pool migrate`. v0.3.0 did not have this.

**Cause.** The fix of [S503](S503.md) passed a key that was never active only if the same members had planned lately for another key.

**Fix.** A recent plan of any key now counts. That alone could slash, since a restored image soon adopts a healthy committee's plans: the model's control `restIsForgotten`. So a start that finds no recent plan marks each key that has none, in the store, and views never pass a marked key. This also ends the part of [S515](S515.md) in which such an image passed at its second start.

**Cost.** The mark is an adopted plan of no generation, so the store's format is unchanged. A member that was once away for over two epochs needs 2f + 1 plans for the keys that were then queued. A restore under an earlier release leaves no mark, and is now hidden by any key's plan: see S515.

**Test.** `TestAQueuedKeyWithACommitteeOfItsOwnPassesOnADiskThatNeverRested`, `TestLaterPlansOfOtherKeysPassNoQueuedKeyOnADiskThatHasRested`, and the mutant `rest-is-forgotten`.
