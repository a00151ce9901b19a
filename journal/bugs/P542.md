# P542: a pool loses its operators if all move between two of its commands

**Status.** Open, and listed under the [known issues](../../docs/limits.md#known-issues).

Case: moved-operators-are-lost-to-the-pool

**Found by** an outside tester.

**How it showed.** Four operators changed their addresses one at a time, and all duties landed. The pool then reached none of them, and advised checking its network.

**Cause.** A move spreads only between processes that run. A pool listens nowhere, and operators have no account with which to write to the chain.

**Fix.** The finding `silent` now names the remedy: one present record for `pool add`. No fix is possible with what a pool can read today. Its store and the chain are the same as if all four had died, and each address that it knows is silent. So a fix needs a new place in which operators publish their addresses. Putting the moves that a pool learns on its lane would help only new folders.

**Cost.** None.

**Test.** Marked as expected to fail: `TestAPoolFindsOperatorsThatHaveAllMovedBetweenTwoCommands`.
