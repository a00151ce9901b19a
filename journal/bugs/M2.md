# M2: One lying relay keeps two honest operators behind NAT from linking

**Status.** Open. Found at `c99aaf23`, and listed under the README's [known issues](../../README.md#known-issues).

**How it showed.** One lying relay keeps two honest operators behind NAT from linking. 0 of 27 duties land, with three honest relays up. Breaks P4, and P64 of [the promises](../evidence/promises.md).

**Cause.** It repeats the caller's knock in tunnels of its own, and `network.answer` evicts the real caller. A knock that is repeated at an open port looks as bad.

**Lead.** Begin with the cause. A trial patch was written to show it, and is no fix.

**Tests.** Marked as expected to fail: `TestOneRelayCannotKeepHonestOperatorsFromLinking` (`internal/lab/virtual`).
