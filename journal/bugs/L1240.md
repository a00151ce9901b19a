# L1240: after the upgrade, a repeated batch made validators that v0.3.0 had discarded

**Status.** Fixed.

Case: upgrade-revives-a-discarded-batch

**Found by.** A tester.

**How it showed.** The repeat exited 0, and called four more deposits new. It was in no release.

**Cause.** A dropped key was ordered again unless the folder had a note of a discard, and v0.3.0 wrote none.

**Fix.** A key is ordered again only while its order stands in the [book of orders](../decisions/standing-orders.md). Of what v0.3.0 has left, only its plan and the keys that the log still has open enter the book.

**Cost.** Keys that were dropped on v0.3.0 and never discarded look the same, so their batch fails with `conflict` too.

**Test.** `TestABatchThatTheEarlierReleaseHasDiscardedStaysGivenUp`, `TestABatchThatTheEarlierReleaseLeftOpenKeepsItsSize`.
