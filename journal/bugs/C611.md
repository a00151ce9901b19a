# C611: a node that made up parent blocks held a command for ever

**Status.** Fixed.

Case: endless-walk-blocks-fallback

**Found by.** An outside tester.

**How it showed.** `pool log` had not ended after 7,784 requests, beside a healthy fallback.

**Cause.** The walk from the head to the final block had no deadline in a command.

**Fix.** The walk itself ends after 30 seconds, and the node then counts as having no final block ([C610](C610.md)).

**Cost.** Deep in a stall, a slow node with no old state can make a reader end with `behind`. A command that waits keeps what it has walked.

**Test.** `TestAFallbackServesBesideANodeThatMakesUpParents`, in `pool/coordinator`.
