# W780: an inactivity penalty with no minus was booked as income

**Status.** Fixed. Found by an outside tester. Case: unsigned-inactivity-penalty-is-income.

**How it showed.** Three penalties gave +150,000 gwei.

**Cause.** The number was taken as it came.

**Fix.** It is read as negative whatever its sign.

**Cost.** None.

**Test.** `TestRewardsMeanTheSameInEachNodesForm`.
