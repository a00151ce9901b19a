# M512: a worker's crash stops a committee on a chain that gives no view

**Status.** Open.

Case: restart-at-epoch-edge-stops-chain, restart-on-sparse-chain-stops

**Found by** an outside tester.

**How it showed.** Beside a dead member, one crash ended all duties: at an epoch's edge if the pool proposes every block, or with no finality and most slots empty.

**The cause.** Every start forgets the start check, even a proven one. A new view needs finality or a busy head.

**The fix.** Not tried in the program. The lead is that a proven start keeps its pass, if the keeper's stamp also covers the vault's signing limits, and the generation has its own plan from after the doubt epoch.

**The cost.** None yet.

**Tests.** `TestAProvenStartKeepsItsPass`.
