# M72: Sixteen relays that relay nothing hide the honest ones behind them

**Status.** Fixed. It was what remained of [M30](M30.md).

**How it showed.** The first twelve by rank and the first four by arrival answered pings, and relayed nothing. Two hidden operators called each other for a minute and never met, though two honest relays were up. Breaks P4 and P64 of [the promises](../evidence/promises.md). It cost duties, and nothing was signed.

**Cause.** A relay keeps its place for as long as it echoes. A hidden operator cannot tell such relays from a peer that is dead, or from a pool that does not call.

**Fix.** So it does not try to tell. Each minute draws an order of the pool's operators, the same for all. Whoever needs lines also keeps them to the first two in that order that answer, and that it does not need anyway (`relay/rotation.go`).
That begins after a minute of needing lines, or once a link's dial is slow, or with a call through the relays. A line stays for two minutes more, so a tunnel passes from one to the next.

**Cost.** Some six more lines for each hidden operator, and two for a command, if the pool has more relays than they use already. A segment that is on such a line when it ends is sent again.

**Limits.** If a part p of the other relays lies too, all six of a link's do so with a chance of p to the sixth, and both of a command's with p squared. The next minute draws again.
A hidden operator that misses nobody is not reached in this way in its first minute. An earlier build draws none.

**Tests.** `TestRelaysThatRelayNothingMakeRoomForOthers`, unchanged, `TestATunnelOutlivesTheRotatingLinesThatItBeganOn` and `TestAPoolReachesAHiddenOperatorBehindRelaysThatDenyIt` (`internal/base/relay`, in virtual time). Each fails without the fix.

**Attacked**, by reading, and by running the tunnel's test without its first call. A relay carries only sealed segments, so a drawn one can cost duties at most.
All hidden operators of a pool call the same two relays as each minute begins. That burst was not measured in a large pool.
