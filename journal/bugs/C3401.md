# C3401: members that were slow to restart as a handover was due stopped the key for good

**Status.** Fixed. Case: hung-member-stalls-a-handover-for-good.

**Found by** an outside tester (a model).

**How it showed.** Two workers hung for three seconds, and were killed. They handed over, and the other two never did: "only 2 of its 4 new members have proved their shares".

**Cause.** After any failure, a call fell back on the reader key, which gets no proof. The line was then kept for good. A ceremony, a table's transfer and a newcomer's questions could get such a line too.

**Fix.** Only the two callers that fetch the log fall back on that key. And a member follows f + 1 handovers with no proofs of its own: see [one rule for waiting](../decisions/handovers-that-end.md).

**Cost.** None.

**Test.** `TestAHandoverEndsBesideOneFault`, with calls that are reset, and the control `nobodyFollows` in `model/waiting`.
