# M72: Sixteen relays that relay nothing hide the honest ones behind them

**Status.** Open. It is what remains of [M30](M30.md), and is listed under the README's [known issues](../../README.md#known-issues).

**How it showed.** The first twelve by rank and the first four by arrival answered pings, and relayed nothing. Two hidden operators called each other for a minute and never met, though two honest relays were up. Breaks P4 and P64 of [the promises](../evidence/promises.md). It costs duties, and nothing is signed.

**Cause.** A relay keeps its place for as long as it echoes. A hidden operator cannot tell such relays from a peer that is dead.

**Lead.** No fix was tried. A packet to oneself proves nothing, since a liar can pass just that. To widen the search while a peer is missing gives every fellow of a dead operator a line to every relay.
Instead, an operator that misses a peer could keep a few more lines, chosen by the minute so that both ends choose the same, and keep one for as long as it alone brings a peer's segments. A pool's command would need more, since its callee misses nobody.

**Tests.** Marked as expected to fail: `TestRelaysThatRelayNothingMakeRoomForOthers` (`internal/base/relay`).
