# M1040: a queued key waits for the migration if over f of its members had no active key when they upgraded

**Status.** Closed by [the retirement](../decisions/retiring-the-old-programs.md), and not cured: every key now waits for the migration. The rest of this file is from before that.

**Found by** the author of the fix for [M547](M547.md), as what that fix leaves.

**How it shows.** The key becomes active after the upgrade from v0.2.0, and signs nothing until `pool migrate` or a vouch. A tester saw it on real processes, where v0.3.0 signs. Case: only-queued-keys-wait-for-migration.

**Cause.** Before the migration, views pass a key only on a disk that shows recent work, and these disks have no plan at all.

**Fix.** None is safe. Such a store is the same as every image of it, so to pass it is the model's control `anyQueuedKey`, which slashes.

**An attempt that failed.** A start left no mark in a store with no plan at all. The marked test then passed. But in `TestNoImageWithOnlyQueuedKeysBringsBackOneThatHasMoved`, restored members landed 3 votes in four epochs for a key that had moved. So we took that out.
A sign of life in the store would not help: v0.2.0 writes none, and the start in question is the first after it.

**Test.** `TestAQueuedKeyPassesAtAMemberWithNoActiveKey` is expected to fail.
