# M93: A liar's false advice costs an honest leader its round

**Status.** Fixed. It came with the fix of [M39](M39.md).

**How it showed.** In an epoch's first slot the honest nodes had three heads, and round trips took 280 ms. The vote was missed in 4 of the 24 orders of the leaders, and in none at `c06a5065`.
Broke P4 of [the promises](../evidence/promises.md). Nothing is slashable.

**Cause.** The liar showed only the member with the oldest head a first vote like its own. That member then advised its own vote, and so did the liar.
The leader with the middle head took those f + 1, and proposed a value that it would not vote for itself. Its own would have landed.

**Fix.** A leader takes no advice for a fallback that it can see to be needless. Advice only guides a proposal, so the model stands.

**Cost.** None was seen. A leader whose node cannot judge the advised value still takes it.

**Tests.** `TestFalseAdviceCostsNoVote` (`internal/core/engine`) has those four orders. All 24 were run once, with hops of 20 and 140 ms.

**Attacked**, by reading only. It changes what a leader proposes, and not what a member may vote for.
