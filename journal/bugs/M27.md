# M27: After a long build, f stalling leaders in a row still use up a proposal's time

**Status.** Open. It is what the fix of [M12](M12.md) leaves, and is listed under the README's [known issues](../../README.md#known-issues).

**How it showed.** In the engine's test network: 13 members, round trips of 200 ms, a build of 2.2 s of 4, and the first four leaders stall. Breaks P4 of [the promises](../evidence/promises.md).

**Cause.** Until the Prepares are due, no member can tell a leader that stalls from an honest one. So a turn lasts at least 2.25 hops and a margin, the round change one more hop, and the last leader needs four.
By calculation, with round trips of 200 ms the block must be built by:

| Due | f = 1 | f = 2 | f = 3 | f = 4 |
|---|---|---|---|---|
| 4 s | 3.2 s | 2.8 s | 2.4 s | 2.0 s |
| 3 s, under Gloas | 2.2 s | 1.8 s | 1.4 s | 1.0 s |

No timer gains more than 0.1 s for each leader, since proposal, Prepares and round change take three hops. A shorter turn would depose honest leaders too.

**Lead.** Not tried: remember a leader whose turn ran out, and pass it over next time, as one that was caught lying is. An honest leader on a cold link must not get that mark for long.

**Tests.** Marked as expected to fail: `TestFourStallingLeadersLeaveTheFifthItsTimeAfterALongBuild` (`internal/core/engine`).
