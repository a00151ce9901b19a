# M161: A pool that has lost over f witnesses for good cannot migrate once its operators have upgraded

**Status.** Open, and listed under the [known issues](../../docs/limits.md#known-issues).

**What happens.** An opening needs the signed ends of 2f + 1 witnesses. The earlier release replaces lost witnesses by a takeover, which needs operators that still run it. Without those the pool can move no key.
Its validators sign on and can exit, and only fellows or a vouch clear a restart. Where the witnesses are also a key's members, that key is lost anyway.

**Why it is not fixed.** An opening by the guardian alone would let a replaced guardian end the log at an entry at which it was still in force. A reader with a short log could not tell.
It would need a delay on the lane, and a way to cancel during it. That was not searched.

**Tests.** Marked as expected to fail: `TestAPoolMigratesWithoutHalfOfItsWitnesses` (`internal/pool/migration`).
