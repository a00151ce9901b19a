# M35: When a flood begins, a vote waits seconds at a relay

**Status.** Open. It is what remains of [M3](M3.md), and is listed under the README's [known issues](../../README.md#known-issues).

**How it showed.** Forty hidden operators each sent one key 1.6 MiB a second through one relay. A vote that was sent 2 s later took 4.4 to 4.8 s. From some 10 s on, votes took under 0.7 s. With twelve senders the worst was 0.8 s. Breaks P4 and P64 of [the promises](../evidence/promises.md).
The test makes the senders send. No real request was tried that has forty of them do so, nor two relays at once, which a vote takes.

**Cause.** Each sender has a full window of 1 MiB under way before a mark comes back late, and the relay reads 8 MiB a second from all. A relay of an earlier build returns no marks, so there the wait does not end.

**Lead.** A smaller first window costs each large block several round trips. The relay could instead say with each echo how much it takes from that key now. No fix was tried.

**Tests.** Marked as expected to fail: `TestAVoteIsNotHeldUpWhenAFloodBegins` (`internal/base/relay`).
