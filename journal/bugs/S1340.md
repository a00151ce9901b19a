# S1340: a balancer's stale back end hid a move, and a fresh one passed the check

**Status.** Fixed.

**Found by.** The second reader of [S962](S962.md), as a way to slash that only the safety page excused.

**How it showed.** A reading's first call went to a back end with an old state, and the check to another. The reading had 1 of 2 records, and no error. A back end from before the contract made it "not deployed".

**Cause.** The check said at which block the node ran the check, and nothing about the answer.

**Fix.** The second call is 69 bytes of code that repeat the view. They revert unless its answer has the hash of the first, and the execution is in the block that was asked for, or after it. A block is told by its parent and its time, so a stale branch of the same height fails too. The deployment proxy runs the code, so it is a plain call, and the two earlier checks and their fallback are gone.

One call that returns both block and answer was not chosen: it needs a call with no recipient, which strict nodes refuse, and its answer may have 24 KiB, or 766 claims.

At first the check took the block's time from a field that an operator with no genesis time sets to zero, so it refused every node. `TestRecordsFromBeforeGenesisCountWithNoGenesisTime` showed that.

**Cost.** No more requests. The chain needs the proxy, which any chain has on which `pool deploy` has run.

**Test.** `TestABalancersOneStaleAnswerIsRefused`, `TestAConfirmationSucceedsOnlyForItsBlockAndItsAnswer` (against geth), the model's control `checksApart`, and the mutant `check-confirms-another-answer`.
