# W806: a top-up crowded a source out unseen

**Status.** Fixed. Found by an outside tester. Case: top-up-pushes-a-source-out-unseen.

**How it showed.** `check` called a source consolidated, and the fork exited 31 of its 32 ETH.

**Cause.** The slack for rewards was a whole stake.

**Fix.** It is 1 ETH, the least deposit, also in `pool request consolidate`. [W1200](W1200.md) adds the top-ups that wait.

**Cost.** Rewards of 1 ETH at a full target make the plan place its last source anew.

**Test.** `TestATopUpThatCrowdsASourceOutShowsAndRewardsDoNot`.
