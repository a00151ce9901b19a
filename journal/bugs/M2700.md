# M2700: one leader loses a Gloas block with a false envelope, and is not blamed

**Status.** Fixed. No release had it.

**Found by.** The [last check](../evidence/cases/promises/README.md), by reading, and then with its play `envelopes-false`.

**How it showed.** A lying leader proposes a self-built block whose [trailing](../decisions/trailing-envelopes.md) envelope does not fit it. Two members of four vote before the envelope comes, and the liar lets one of them see a quorum. No later round decides. On real processes the committee lost 4 of 44 blocks.

**Cause.** A member that held the false envelope barred the block: it would commit it with a quorum, but never vote for it. That suits a block that is decided already. One that is only prepared binds each later leader, and then nobody voted for it. Nothing was decided, so nobody blamed the leader either.

**Fix.** Such a block is hearsay: a member is not the first to vote for it, and follows f + 1 that have. It then costs its payload, as a withheld envelope does. A leader whose envelope is seen to be false in its own round is passed over.

**Left.** The same beside a member of v0.3.1: [M2701](M2701.md).

**Tests.** `TestAFalseEnvelopeThatComesBetweenTheVotesCostsNoBlock` and `TestALeaderWhoseFalseEnvelopeComesFirstGetsNoVoteAndIsPassedOver`.
