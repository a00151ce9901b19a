# M1849: a reload could not add nodes of both kinds beside a dead beacon node

**Status.** Fixed. Found by an outside tester. The fix of [M1847](M1847.md) brought it. Case: reload-beside-a-dead-beacon-node-is-refused.

**How it showed.** On a private network, the only beacon node was dead. A reload that added a beacon node and an execution node was refused.

**Cause.** The clients in use knew the chain id, and the new ones asked the dead node for it. So the new list looked worse.

**Fix.** Both lists are tried with new clients, which ask the new beacon nodes. Those of the list in force keep its headers.

**Cost.** It brought [M1923](M1923.md).

**Test.** `TestAReloadAddsNodesOfBothKindsBesideADeadBeaconNode`.
