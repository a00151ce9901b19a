# W4: An honest member is "caught lying", and the standing rule takes its seats

**Status.** Open. Found at `c99aaf23`, and listed under the README's [known issues](../../README.md#known-issues).

**How it showed.** An honest member is "caught lying", and the standing rule takes its seats. A node that is upgraded late for a fork does it, with no attacker. So can outdated shares ([the review of mending](../evidence/mending-review.md)), and once a disk that was full for 2 s. Breaks P49, P56 of [the promises](../evidence/promises.md).

**Cause.** `wire.Partials` names neither the fork version nor the sharing, and `poolWatch` keeps one failed pairing for good.

**Lead.** Name both, and count a mismatch as an absence.

**Tests.** Marked as expected to fail: `TestAMemberWhoseNodeIsUpgradedLateIsNoCheat` (`internal/lab/virtual`).
