# S1344: a snapshot of under a second is not noticed

**Status.** Open, and listed under the [known issues](../../docs/limits.md#known-issues).

**Found by.** A reader of the documents, as a way to slash with no marked test.

**How it shows.** A machine is saved just before a slot, runs on and votes, and is resumed 800 ms later. It may vote again.

**Why no fix is possible.** Its memory and its own clocks are rolled back. A node's `Date` header is cut to the second, so it reads the same as with no snapshot.

**Test.** Expected to fail: `TestASnapshotOfUnderASecondVotesOnce`.
