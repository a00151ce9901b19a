# M13: One member spoils 18% of a committee's aggregates

**Status.** Fixed. Found at `c99aaf23`.

**Found by** the independent reviews and fault tests of `c99aaf23`.

**How it showed.** One member's node offered aggregates with a false summed signature, and the committee signed them whenever that member led. Contributions had the same flaw. Breaks P4 and P23 of [the promises](../evidence/promises.md).

**Cause.** `View.FirstHand` accepted any leader's aggregate.

**Fix.** A member has only its own node's sum at first hand, and follows f + 1 members as for any value. A leader proposes a sum that its reports prove, if there is one.
Any other proposal is verified: each member asks its node for the committee and the voters' keys, and checks the summed signature. A false sum ends its round at once. The frames are unchanged.

**Cost.** Where fewer than f + 1 nodes have the same sum, each member makes two more requests, one of them for up to some 500 validators, and reads that many keys. That was not measured, and those requests have not been made of a real node.
A sum passes unchecked if the node refuses them, or takes over half a round. It takes f + 1 such honest members for the liars to get a false sum signed ([M53](M53.md)). And a liar can still propose a true sum with few votes.

**Tests.** `TestOneMemberCannotSpoilAggregates`, `TestOneMemberCannotHaveAFalseSumSigned` and `TestATrueSumThatOneMemberHasIsSigned` (`internal/lab/virtual`).

**Attacked.** By reading, both requests are as the Beacon API's specification has them. In virtual time, nodes that refuse them cost no aggregate that landed before the fix, on far links beside dead members.
A slow node was distrusted ([M52](M52.md)), and one that refuses let a false sum through ([M53](M53.md)). `TestSlowChecksCostNoSum` has every node take all of its time, with hops of up to 200 ms.
