# C3212: a hung first node held up urgent exits

**Status.** Fixed. Found by an outside tester (a model). Case: hung-node-holds-up-urgent-exits, and hung-first-node-holds-up-a-broadcast.

**How it showed.** Beside a healthy fallback, an exit took 17 to 30 s.

**Cause.** Execution nodes were tried one after another, and `pool broadcast` waited for each beacon node's claim.

**Fix.** Both are asked side by side. After the first answer, the others have one second.

**Cost.** A first execution node that is over a second slower than its fallback is passed over.

**Test.** `TestAHungFirstNodeHoldsUpNoExit`.
