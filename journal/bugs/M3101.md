# M3101: under Gloas a committee voted for a rival block that its nodes called optimistic

**Status.** Fixed.

**Found by** an outside tester (a model), on real processes: `optimistic-rival-block-gets-the-votes`.

**How it showed.** Nodes announced block A, moved to an unvalidated B of the same slot, and named B in their votes. B's event was lost. The members signed.

**Cause.** An optimistic sync status was excused by its slot, and a vote's head was never compared with the verified block.

**Fix.** An optimistic status counts only if the head's header names a verified root. A vote for a rival of a verified block needs that rival's header.

**Cost.** One request for a header with each optimistic answer, so on Grandine while it executes. A vote for an unannounced rival takes one more round trip.

**Test.** `TestOnlyWhatANodeHasValidatedCountsAndAllOfThatDoes`.
