# M3109: a node's own error barred honest fellows, and a 202 counted as an import

**Status.** Fixed.

**Found by** an outside tester (a model), on real processes: `one-node-error-bars-all-fellows`, `node-outage-bars-honest-fellows` and `ignored-block-counts-as-imported`.

**How it showed.** After one slot of errors, a late node got no block from a fellow for 256 slots. And one fellow with false blocks took all help from a node that answers 202.

**Cause.** The courier took any error for a lie, and any success for an import.

**Fix.** Only 200, or the node's word that it has the block, is an import. A fellow is barred if the node refuses its block with 400, or takes another block in its place. After any other failure the next fellow is asked. The node is not sent the same bytes again once it has refused or ignored them.

To ask the node for its head after a 202 was dropped. It answers 202 for an honest block that it is just importing, so the head tells nothing in time.

**Cost.** After a 202 for a block that gossip has just brought, further fellows may be asked, until the head comes.

**Test.** `TestANodesOwnFailureBarsNoFellow`, `TestAFalseBlockThatTheNodeDoesNotRefuseBarsItsSender` and `TestOnlyA200ImportsAHandedBlockAndOnlyA400BlamesIt`.
