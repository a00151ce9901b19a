# M35: When a flood begins, a vote waits seconds at a relay

**Status.** Fixed. It was what remained of [M3](M3.md).

**How it showed.** Forty hidden operators each sent one key 1.6 MiB a second through one relay. A vote that was sent 2 s later took 4.4 to 4.8 s. Breaks P4 and P64 of [the promises](../evidence/promises.md).

**Cause.** Each sender had a full window of 1 MiB under way before a mark came back late, and the relay reads 8 MiB a second from all.

**Fix.** The relay sees its budget run out sooner. With each echo it says how much the caller may have under way: an equal part of half of what the budget has saved, and of what it earns in 0.4 s.
The parts are by pool, and then by the keys that are busy. An idle key is told its part among all that have a line, since all may begin at once.
With forty senders 100 ms away, the worst vote of a flood's first 5 s takes 0.55 to 0.71 s in eight runs, where it took 4.5. To promise all that was saved gave up to 1.4 s.

**Cost.** A new message on a line. By calculation, a relay with 600 lines allows an idle one 60 KiB, so a block's first round trip carries less.

**Limits.** A relay of an earlier build returns no marks and says nothing of its budget, so there the wait is as it was. Its only echo is that of a ping, which has no body and may be dropped; we do not build a window on it. A sender of an earlier build holds up only its own votes.

**Tests.** `TestAVoteIsNotHeldUpWhenAFloodBegins`, `TestVotesOfFarSendersAreNotHeldUpWhenAFloodBegins` (`internal/base/relay`).

**Attacked** by another, by reading. A relay that lies about the room can shrink only its own line. Both tests fail if the caller ignores the room.
