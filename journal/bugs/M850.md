# M850: a lagging leader had blocks signed on an old parent

**Status.** Fixed. Found by an outside tester. Case: block-on-stale-parent.
With builders the fix did not hold, and [a stale parent is now barred](../decisions/grey-blocks.md).

**How it showed.** One node of four imported each block 2.5 slots late. 5 of 24 blocks skipped two others, so a real chain would have orphaned them.

**Cause.** No member compared a proposal's parent with anything.

**Fix.** In the first f + 1 rounds, a block is hearsay if its parent is older than our node's head, or on another branch, and is not our own block's parent. Once our own block is built, we leave such a round at once. The block is never invalid, so every member still signs what is decided. `engine/parents.go` has the rule.

A member knows its node's last 8 heads. An older parent still passed after an empty slot, which is [M1900](M1900.md).

The simulated chain hid this. Under `own_blocks` a block is the head once it lands, and outside checkers hold the devnet to that. So orphaning takes the new key `orphan_old_parents`, and every report counts `old_parents`. Our own scenarios with `own_blocks` have that key, but for `home.yaml` and `izar.yaml`, which were too large to try with it. It is always on in virtual time and in the simulation.

**Cost.** A round change for each lagging leader.

**Test.** `TestALeaderWhoseNodeLagsIsPassedOver`, `TestNoBlockIsOrphanedForOneMembersLag`, `TestABlockOnAnOldParentIsOrphanedAndCountsAsLost`.

**The audit's excuses, read again.** One was for a cured bug: under Izar a move's newcomer counted as recovering until its key's next period, though it regains its leaves within an epoch. It is now judged like a member that has restarted (`TestUnderIzarANewcomerExcusesNoBlockOnceItCanHaveItsLeaves`).
The others are the scenario format's own, and each covers a bug that is still open: a recovery ([M14](M14.md)), a reshuffle ([M15](M15.md)), a large block beside a liar ([M4](M4.md)), and leaves beside a faulty member ([M1160](M1160.md)).
The format's excuse for a recovery also covers a start that the keeper proves, and outside checkers count the eligible duties by it. So the audit holds those duties to 99% in a group of their own (`TestAProvenStartExcusesNoMiss`). A start that only a TPM proves is still excused there, and the tests of TPMs demand every possible duty.
