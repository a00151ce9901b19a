# W511: restored members sign sync messages and fee preferences for a key that has left

**Status.** Open.

Case: stopped-key-signs-after-restore

**Found by** an outside tester.

**How it showed.** Three members that were restored from before `pool stop` landed 24 sync messages and 72 preferences. Nothing slashable was signed.

**The cause.** `Guard.allows` asks for a plan or the start check only for attestations and blocks.

**The fix.** Not tried. The lead is to apply `mayPropose` to every message.

**The cost.** None yet.

**Tests.** `TestARestoredMemberSignsNoSyncMessageBeforeItsStartCheck`.
