# M859: under Izar, a refresh or move cost blocks for up to 8 epochs

**Status.** Fixed. Found by an outside tester. Case: refresh-under-izar-loses-blocks.

**How it showed.** Across two refreshes with no fault, 28 of 51 blocks landed.

**Cause.** The generation before may have used any leaf that was born under the watermark. So the new one waited for the next period.

**Fix.** A member that stays keeps its leaves, since its record covers both generations. A newcomer [regains them](../decisions/regained-leaves.md) on the word of the three others.

**Cost.** None. A newcomer beside a faulty member still waits: [M1160](M1160.md).

**Test.** `TestARefreshUnderIzarLosesNoBlock`, `TestAMoveUnderIzarLosesNoBlock`, `TestOnlyAMemberThatStaysKeepsItsLeaves`.
