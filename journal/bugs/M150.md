# M150: A committee on Nimbus votes a late payload present

**Status.** Fixed.

**How it showed.** By reading Nimbus `0608140f3`, and then behind a stand-in. A payload that came between 6 and 9 s got a vote that it came in time. Nothing was slashable.

**Cause.** Nimbus's `checkPayloadPresent` asks only whether it has imported the envelope. The four other clients note when it came.
A member asks again until 9 s, since the blobs may come until then.

**Fix.** The beacon client notes when each node announces an envelope, and puts Nimbus's answer right. [The decision](../decisions/true-payload-votes.md) has the options.

**Tests.** `TestACommitteeOnNimbusVotesALatePayloadAbsent` and its neighbours (`internal/lab/virtual`), and `TestAPayloadIsPresentOnlyIfItsEnvelopeIsKnownToBeTimely` (`internal/eth/beacon`).
