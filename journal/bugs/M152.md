# M152: Restarted members whose nodes had three heads could miss an attestation

**Status.** Fixed. It took the place of the wrong index that [W3](W3.md) left, whose author found it.

**How it showed.** No head had f + 1 votes, so the committee fell back on its target. That vote states whether the target's payload is present, and fewer than f + 1 members had heard so from their nodes.

**Cause.** A node announces a payload's status only while its block is the head. A member that started later, or that polls, did not know it.

**Fix.** Such a member reads it from its node's chain: the bid in the block's child names the payload that it builds on. If the node cannot say, the member still does not guess.

**Cost.** At least four requests for each such block: once after a start, and in each epoch for a member that polls.

**Tests.** `TestRestartedMembersWithThreeHeadsStillAttest`, `TestRestartedMembersDoNotDenyTheTargetsPayload`, `TestPastBlocksShowWhatTheNodeSaidOfEachPayload`.
