# M854: one member's requests blocked a handover halfway

**Status.** Fixed. Found by an outside tester. Case: one-member-starves-a-handover.

**How it showed.** A liar kept 15 large requests waiting at one member. The other members' questions timed out there, and 0 of 32 attestations landed.

**Cause.** All of a pool's operators waited in one queue, where each could have 16 requests.

**Fix.** Only one request of each operator waits in that queue, so they take turns.

**Cost.** None.

**Test.** `TestAnOperatorWaitsForOnlyOneRequestOfEachOther`.
