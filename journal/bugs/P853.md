# P853: a leader that showed its invalid block to one member was not blamed

**Status.** Fixed. Found by an outside tester. Case: invalid-block-shown-to-one-escapes-blame.

**How it showed.** A liar showed each block to another member, and claimed that it was prepared. 2 of its 4 invalid blocks were signed.

**Cause.** Only a member that had seen the first proposal knew the author, and only the body's holder heard the node's refusal.

**Fix.** The author is also the leader of the first round in which reports show f + 1 votes. A member that never got the body blames the author until its node imports the block.

A first try let any block of that slot clear the author. It failed on `devnet chain`, where a stranger's block fills each slot.

**Cost.** A member that misses both a body and its import passes an honest leader over. That costs round changes.

**Test.** `TestALeaderThatShowsItsRefusedBlockToOneMemberIsBlamedByAll`.
