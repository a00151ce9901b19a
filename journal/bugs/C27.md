# C27: One operator of a pool can fill a hidden operator's downlink

**Status.** Fixed. It was what the fix of [M31](M31.md) left.

**How it showed.** Six relays together passed on 75 Mbit/s from one operator to a hidden one, which was all that it sent. With a reader of 8 Mbit/s, and 1.6 MiB a second from one key through one relay, another key's vote took 4.2 s.
Breaks P66 of [the promises](../evidence/promises.md).

**Cause.** Each relay allowed a key 2 MiB a second, and none knew what the others passed on. And the keys took turns only in the relay's own queue, while the waiting happened in the network.

**Fix.** The hidden operator counts: a key may send it 1 MiB a second through all relays together, after a burst of 16. Beyond that, it has each relay that brought more than an equal part *hold* the key to that part. An honest sender stays a little below, and loses no packet.
A relay now has a window towards the caller, as [M3](M3.md) gave the caller. It begins at 64 KiB after each pause, and doubles in a round trip. So the waiting happens in its lanes.
With two keys that flood 8 Mbit/s through six relays, a vote took 0.64 s at most. Through twelve it took 1.02 s at most, over 100 s.

**Cost.** Two new messages on a line. With two relays and a round trip of 100 ms to each end, 200 KiB take 0.2 s and 2 MiB 0.6 s, which is twice what they took. 12 MiB take 2.8 s, where they took 2.3.
32 MiB take 19 s, where they took 2 to 6. A sender of an earlier build does not stay below the bound, and loses packets: with no such pause, 32 MiB took 20 to 47 s.
A relay that floods in an honest key's name can bring that key down to the other relays' parts.

**Limits.** A burst is as large as a fellow's blocks, and each further hostile key has a count of its own. So they can still keep a thin downlink busy, though votes cross it. A relay knows the operator's address, and can flood that with no help from us.
A hidden operator of an earlier build says nothing. A relay holds each key to a third for it, which is 341 KiB a second after a burst of 5.3 MiB, and has no window: its votes can wait behind that burst. A relay of an earlier build holds nobody.

**Tests.** `TestAnOperatorCannotFillAHiddenOperatorsDownlink`, `TestAnOperatorCannotHoldUpVotesOnAHiddenOnesDownlink` (whose receiver is as an earlier build's), `TestVotesCrossAThinDownlinkThroughoutAFlood`.
`TestALyingRelayCannotHaveAKeysBlockHeldUp`, `TestAKeyThatIsHeldStillSendsAtItsRate` and `TestBlocksCrossInBothDirectionsAtOnce` bound the cost. All are in `internal/base/relay`, in virtual time.

**Attacked** by another, in virtual time. Without the hold, two of its tests fail.
The costs are higher than the above for some blocks, since a window begins small after each pause. With two relays, 1 MiB took 0.4 s at round trips of 100 ms, where c06a5065 took 0.1 s. At 280 ms it took 1.1 s and not 0.3, and 3 MiB took 3.6 s and not 1.4.
Beside 48 MiB from the same key, 5 KB took 0.13 s at most, but a block of 2 MiB right afterwards took 2 s. Short frames of 500 KB a second cost a later block nothing. At 760 KB a second it took 4.9 s, since each goes twice.
On 2 Mbit/s a long transfer drowned in resends, as it had before: [M81](M81.md).
By reading: a full table of 64 keys holds no further key, but whoever keeps 64 keys in debt may send that much anyway. A request has 4 MiB at most, and a command reckons with 128 KiB a second for entries, so the rate fits its timeouts. No earlier build was run against this one.
