# L774: only a validator's first sync seat was booked

**Status.** Fixed. Found by an outside tester. Case: second-sync-seat-is-not-booked.

**How it showed.** With a node that lists each seat, 264,496 of 2,115,968 gwei were booked.

**Cause.** Only the first entry was read.

**Fix.** The entries are added up.

**Cost.** None.

**Test.** `TestRewardsMeanTheSameInEachNodesForm`.
