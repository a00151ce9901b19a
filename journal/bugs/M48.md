# M48: The pool's log stands still while only some witnesses have left v0.1.0, and after a takeover that stops validators

**Status.** Open. It came with the fixes of [S7](S7.md) and [S25](S25.md), whose files each have a half as a cost. It is listed under the README's [known issues](../../README.md#known-issues).

**How it showed.** In [the sixth check](../evidence/sixth-check.md), four witnesses were upgraded from `c99aaf23` one by one, and all ran. With two or three upgraded, no entry could be decided. That alone cost no duty.
But if the pool has had a takeover, an upgraded member waits for `pool refresh`, which the runbook told the pool to run after each. That was refused after the second and the third.
Both validators then cast no vote for 12 epochs, until the fourth was upgraded and a refresh went through. Breaks P4, P9 and P34 of [the promises](../evidence/promises.md).

**Cause.** An upgraded witness hears 2f + 1 others before it votes, and v0.1.0 cannot answer its challenge. And no plan or share of v0.1.0 shows that it is from after the takeover.

**Lead.** No fix was tried. A witness of v0.1.0 still shows its standing, but not in answer to a challenge, so a stale one could be replayed. Counting that needs the model first.

**Tests.** Marked as expected to fail: `TestARefreshGoesThroughWhileHalfOfTheWitnessesAreUpgraded` (`internal/pool/coordinator`).
