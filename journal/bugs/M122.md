# M122: a newcomer behind NAT could not be reached once the founders had left

**Status.** Fixed. **Found by** a tester of the clients and connectors, with real processes.

**How it showed.** The one founder with an open port had been replaced, and the pool had two other relays. `pool add` of a hidden newcomer exited 0, and each `pool replace --with` it failed. A hidden member that was restored from its vault never linked again, for the same reason. Breaks P30, P64 of [the promises](../evidence/promises.md).

**Cause.** A newcomer knows only the founders until it has the pool's log, and it gets that only through a relay. Nothing in a definition can name a later operator.

**Fix.** `splitkey serve --relay RECORD.json` names an operator that can be called. It is used while no other relay answers. The advice for `no_links` says so.

**Cost.** One more step for such a newcomer or restore, and a folder `relays/`. Its status gives no warning beforehand, since every newcomer has no relay until the pool has added it.

**Tests.** `TestANewcomerTakesTheRelaysThatItWasGiven` (`internal/node/operator`).

**Attacked** afterwards, with real processes. With `--relay`, and the open founder gone, a hidden newcomer took its seats. A hidden member that was restored linked again, and 32 of 32 votes landed with a fellow dead.
