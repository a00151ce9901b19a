# W511: restored members signed sync messages and fee preferences for a key that had left

**Status.** Fixed.

Case: stopped-key-signs-after-restore

**Found by** an outside tester.

**How it showed.** Three members that were restored from before `pool stop` landed 24 sync messages and 72 preferences. Nothing slashable was signed.

**The cause.** `Guard.allows` asked for a plan or the start check only for attestations and blocks.

**The fix.** It asks that for every message.

**The cost.** A member with neither a plan nor a pass now misses its other duties too. Each such message takes a look into the store's table, which was not timed. `devnet interop --life` counts every kind of duty again, and was not run since.

**Tests.** `TestARestoredMemberSignsNoSyncMessageBeforeItsStartCheck`, and the mutant `uncleared-member-signs-sync-messages`.
