# Behind a proxy, `pool serve` misses a fork's date, and stops booking after Izar

Kind: gaps in the accounts, by plain use. At aa96a0e9. It shares the cause of `service-keeps-an-old-fork-schedule`.

**Promise.** docs/accounts.md: a running `pool serve` books each epoch. P130 holds, since the gaps are named.

**Trigger.** The pool's beacon node is behind a proxy, which answers 502 while the node is upgraded. The node names the date of Izar from then on. The service runs throughout.

**Result.** After the fork the service books no epoch in which the pool has a block (406, "under Izar, ask for this as SSZ"), and shows `izar_unread`. With a restart after the node's upgrade (`--control`), no epoch is missing. A later `pool report` filled the gaps here, since the simulated chain prunes nothing. With a node that prunes, they should last.

**Cause.** A 502 is an answer, so `node.open` does not call `distrust`, and the client never runs `examine` again.
