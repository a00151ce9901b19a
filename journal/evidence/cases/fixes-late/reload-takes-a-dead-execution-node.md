# A reload takes a dead execution node while the beacon node is away

**Promise.** A reload refuses a list of execution nodes that cannot serve, while one in force can (`tryExecutionNodes`). Minor: private networks only.

**How it shows.** The only beacon node is down for a moment. A reload exchanges a healthy execution node for a mistyped one, and exits 0. The operator then reads no pool's log, and its status says so.

**Did a fix bring it?** Yes: 0be27081. ef36f330 refuses the same reload. M1849's record says "Cost. None."

**Cause.** The list in force is tried with new clients, which have forgotten the chain id. With no beacon node both lists fail, so the new one does not count as worse.

**Remedy.** Let `Anew` keep a chain id that the client in force has learnt. Until then, correct the list and reload again.
