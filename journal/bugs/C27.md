# C27: One operator of a pool can fill a hidden operator's downlink

**Status.** Open, and listed under the README's [known issues](../../README.md#known-issues). It is what the fix of [M31](M31.md) leaves.

**How it showed.** Six relays together passed on 75 Mbit/s from one operator to a hidden one, which was all that it sent. By calculation, twelve allow 200 Mbit/s. The lab limits no downlink, so no miss was measured.
Breaks P66 of [the promises](../evidence/promises.md). By reading, the sender need not share a committee with its victim, and may be retired.

**Cause.** Each relay allows a key 2 MiB a second, since a fellow's block needs that. No relay knows what the others pass on, or what the hidden operator wants.

**Lead.** Not tried: a hidden operator tells its relays how much it takes from a key. That is a new message.

**Attacked.** With a reader of 8 Mbit/s in place of a downlink, and 1.6 MiB a second from one key through one relay, another key's vote took 4.2 s. That is how long the lab's buffers take to drain: the keys take turns only in the relay's own queue.

**Tests.** Marked as expected to fail: `TestAnOperatorCannotFillAHiddenOperatorsDownlink` and `TestAnOperatorCannotHoldUpVotesOnAHiddenOnesDownlink` (`internal/base/relay`).
