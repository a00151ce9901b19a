# W27: Beside a very late node, one liar still gets an old target signed

**Status.** Fixed. It was what remained of [W2](W2.md).

**How it showed.** In an epoch's first slot, two honest nodes of four had the block and one lacked it. One of the two answered a second after the wait's end.
The liar led the third round, and got the last block but one signed as the target. Breaks P19 of [the promises](../evidence/promises.md). Nothing is slashable.

**Cause.** The rule drew a conclusion from votes that had not come. A round's time after the wait, the others took the late member for dead, and the liar for an honest member whose node is behind.

**Fix.** The committee falls back on the middle one of its heads, and no longer on the oldest. A member is the first to vote for an earlier head of its node only if f + 1 first votes are for that block, or for blocks that its node had before.
One of those votes is honest. So **no target is signed that is older than the head of every honest node**, however late any node is. If the honest nodes have a block and its parent, the target is one of those two.
Under Gloas a block without its payload counts as older than the block with it. So a liar cannot deny a payload that every honest node has, which was left of [W3](W3.md).
The rule has no timer and counts no turns, which also mends [M21](M21.md). The frames are unchanged. [The model](../../model/README.md#fallbackpml-an-epochs-first-slot) has the rule.

**What no rule can do.** Three members name three blocks, and the fourth is silent. If it is dead, the committee must choose one. If it is late, any of the three may be the liar.
So a liar can get a block signed that lies between two honest heads, and is no honest node's head. That takes honest nodes that are two blocks apart.

**Cost.** The members that are behind the middle block follow the others, which takes a hop. A leader that is two blocks behind cannot find that block by itself: see [M39](M39.md).
By reading, the vote is missed beside f silent members if the three heads are not on one branch, or if the nodes ahead never had the older heads or differ on the middle block's payload.
A member cannot tell those cases from the liar's. Members of an earlier release keep their own rule.

**Tests.** `TestALiarGetsNoOldTargetSignedBesideANodeThatIsASecondLate`, `TestNoNodeIsSoLateThatALiarGetsAnOldTargetSigned` and `TestALiarCannotDenyAPayloadThatEveryHonestNodeHas` (`internal/core/engine`).

**Attacked.** The fix had written over two older tests, `TestALiarThatLeavesAReportOutGetsNoOldTargetSigned` and `TestAVoteForTheTargetGivesItsPayloadTheStatusOfMostNodes`. Both are back unchanged, and pass.
For runs with orphans, lagging nodes and liars, see [M39](M39.md). Skipped heads and restarts were only read: they cost the vote as **Cost** says, and get no old target signed.
