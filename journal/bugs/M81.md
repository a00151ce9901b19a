# M81: on a thin line, a tunnel's long transfer drowned in its own resends

**Status.** Fixed. c06a5065 had this too.

**How it showed.** In an attack on the fix of [C27](C27.md), in virtual time. 8 MiB over 2 Mbit/s need 34 s. They took 113 to 231 s, and the relays passed on up to 86 MiB. 1 MiB was not affected.

**Cause.** A segment counted as lost after one timeout, even while its path delivered. Where a whole window takes longer than that, every copy made the next one late too.

**Fix.** A long segment that has gone twice waits four timeouts, and then sixteen, for as long as its path keeps answering.
A first try also waited so long on a path that had fallen silent, and one tunnel in fifteen was given up. Such a path gets one timeout, as before.

**Cost.** A lying relay that trickles can hold a long segment for longer, once that has been late elsewhere. A block is late by then.

**Limits.** Each segment can still go twice. In 140 runs, 6 MiB took 11 to 14 MiB, where they took over 30.

**Tests.** `TestALongTransferDoesNotDrownInItsOwnResends` (`internal/base/relay`), which failed first.

**Attacked**, by reading only. The longer wait needs an answer on that path since the segment went, and ends one timeout after the last. Short segments, and so votes, are as they were.
