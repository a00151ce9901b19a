# C23: Repeated knocks still crowd out a caller whose knock has no good stamp

**Status.** Open. It is what remains of [M2](M2.md), and is listed under the README's [known issues](../../README.md#known-issues).

**How it showed.** One overheard knock was repeated at an open port from many addresses, within a round trip of the real caller's. The real caller had no stamp, and lost its place. That holds for an earlier build, and for a clock that is a minute or two off. With no repeats it links. Breaks P64 of [the promises](../evidence/promises.md).

**Cause.** Such a knock is as doubtful as its repeats.

**Lead.** Remember unstamped knocks too, and doubt only their repeats. But an attacker can keep more of them than we remember, since they never expire. No fix was tried.

**Tests.** Marked as expected to fail: `TestRepeatedKnocksEvictNoCallerWithoutAGoodStamp` (`internal/base/p2p`).
