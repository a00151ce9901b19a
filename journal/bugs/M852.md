# M852: a distrusted leader had its invalid blocks signed by sending them early

**Status.** Fixed. Found by an outside tester. Case: invalid-block-leader-never-passed-over.

**How it showed.** A liar sent its block before the others joined, and claimed that it was prepared. The committee signed 7 of its 7 invalid blocks.

**Cause.** Only the round timer passed a leader over, and held frames were delivered before that timer ran. One honest vote and the liar's report bound the next leader.

**Fix.** A member abstains in a round whose leader it passes over. To consensus, that is a lost proposal.

**Cost.** None.

**Test.** `TestALeaderWithARefusedBlockGetsNoVoteByProposingEarly`.
