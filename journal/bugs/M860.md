# M860: under Izar, two restarts in turn cost the rest of the period's blocks

**Status.** Fixed. Found by an outside tester. Case: rolling-upgrade-loses-every-block, and K14.

**How it showed.** Two members restarted in turn, and 12 blocks in a row were lost with all four running. No status warned of it.

**Cause.** A restored disk forgets the leaves that it has used. So a block's leaf signed only in a process that started before the leaf's period.

**Fix.** A member [regains its leaves](../decisions/regained-leaves.md) on the word of the three others. Until then its status has `izar_leaves_awaited`.

**Cost.** Two new frames. A peer on v0.3.0 logs them as malformed and gives no word, so an upgrade from it still takes a period for each member. Beside a faulty member the wait remains: [M1160](M1160.md).

**Test.** `TestTwoRestartsInTurnUnderIzarLoseNoBlock`, `TestAllMembersRestartInTurnUnderIzarAndLoseNoBlock`, `TestALeafIsRegainedOnlyOnTheTimelyWordOfAllOthers`, and the model's `TestARegainedLeafHasOneUse`.
