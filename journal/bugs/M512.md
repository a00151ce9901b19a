# M512: a worker's crash stopped a committee on a chain that gives no view

**Status.** Fixed.

Case: restart-at-epoch-edge-stops-chain, restart-on-sparse-chain-stops

**Found by** an outside tester.

**How it showed.** Beside a dead member, one crash ended all duties: at an epoch's edge if the pool proposes every block, or with no finality and most slots empty.

**The cause.** Every start forgot the start check, even a proven one. A new view needs finality or a busy head.

**The fix.** A start that the keeper proves [keeps its pass](../decisions/kept-pass.md).

**The cost.** Two more words on the keeper's page. No pass is kept over the first restart after v0.3.0, or in the epoch of a reboot, or of a handover of any key or its rehearsal.

**Tests.** `TestAProvenStartKeepsItsPass`, `TestCrashedWorkersNeedNoViewToSignOn`, `TestAProvenStartKeepsNoPassForAVaultFromBeforeTheHandover`, `TestTheKeeperRemembersWhatAnOldVaultForgets`, and four mutants whose names begin with `pass-`.
