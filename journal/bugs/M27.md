# M27: After a long build, f stalling leaders in a row still use up a proposal's time

**Status.** Open. It is what the fix of [M12](M12.md) leaves, and is listed under the [known issues](../../docs/limits.md#known-issues).

**How it showed.** In the engine's test network: 13 members, round trips of 200 ms, a build of 2.2 s of 4, and the first four leaders stall. Breaks P4 of [the promises](../evidence/promises.md).

**Cause.** Until the Prepares are due, no member can tell a leader that stalls from an honest one. So a turn lasts at least 2.25 hops and a margin, the round change one more hop, and the last leader needs four.
By calculation, with round trips of 200 ms the block must be built by:

| Due | f = 1 | f = 2 | f = 3 | f = 4 |
|---|---|---|---|---|
| 4 s | 3.2 s | 2.8 s | 2.4 s | 2.0 s |
| 3 s, under Gloas | 2.2 s | 1.8 s | 1.4 s | 1.0 s |

No timer gains more than 0.1 s for each leader, since proposal, Prepares and round change take three hops. A shorter turn would depose honest leaders too.

**Why no timer cures it.** Each member builds another block, so the members can only agree through a leader, and any f leaders in a row may be faulty. With no margin at all, that takes 3f + 4 hops after the build.
For 13 members and round trips of 200 ms that is 1.6 s, so a block that is built after 2.4 s of 4 can be lost whatever the timers are. Ours lose it from 2.0 s.
The 0.4 s between, in which the marked test lies, are the margins for a member's work and a link's jitter. Without them, an honest leader that is a millisecond late would be deposed in every proposal.

**Tried.** A shortest turn of 2 hops and 40 ms, in place of 2.25 hops and 80 ms, passes the marked test and breaks no other of the engine.
But it costs blocks with no faulty member. In 36 such runs, with up to 40, 80 or 120 ms of jitter on each frame, 20 honest first leaders were deposed and 4 blocks were lost. Today none is. So it was left out.

**Tried: margins from measured jitter.** The shortest turn was 2 hops, 40 ms and twice the spread of a quorum's last three round trips, and never more than today's. That passes the marked test, and bears steady jitter. But no measurement shows the jitter that begins with the blocks themselves.
Each figure is of 6 runs, with 13 members, round trips of 200 ms and a build of 2.2 s:

| Jitter on each frame | Faulty members | Today | With the attempt |
|---|---|---|---|
| up to 40, 80 or 120 ms, throughout | none | no leader deposed | no leader deposed |
| up to 40 or 80 ms, from the build's end | none | no leader deposed | 6 honest first leaders deposed, no block lost |
| up to 120 ms, from then | none | 6 deposed, no block lost | the same |
| up to 40 ms, from then | leaders 2 to 5 stall | no block lost | **6 blocks lost** |
| up to 80 ms, from then | leaders 2 to 5 stall | 6 blocks lost | the same |

So it saves blocks on perfect links, and loses others beside as many liars on links with a little jitter. It was left out.

**Not built:** remember a leader whose turn ran out, and pass it over next time, as one that was caught lying is. An honest leader on a cold link must not get that mark for long. It would not save the first block, which is the marked test's.

**Can a program cure it?** Not wholly: no agreement beside f faulty members ends in fewer than f + 1 steps, so some build is too late for any program. But that bound is far under our 3f + 4 hops, and the marked test lies between the two. Another protocol *could* land it, such as one in which all candidates travel at once. [We weighed that](../decisions/grey-blocks.md#weighed-by-the-study-and-left), and left it for its cost.

**Tests.** Marked as expected to fail: `TestFourStallingLeadersLeaveTheFifthItsTimeAfterALongBuild` (`internal/core/engine`).
