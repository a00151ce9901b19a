# M3: One member uses up another's budget at the relays

**Status.** Fixed.

**Found by** the independent reviews and fault tests of `c99aaf23`.

**How it showed.** With real processes, 7 of 12 proposals landed. Breaks P4, and P64 of [the promises](../evidence/promises.md).

**Cause.** A line had one queue, and was written faster than the relay reads. So whatever another key had us send held up our votes: here an acknowledgement for each copy of a segment, but long replies do the same. At the relay too, two keys could fill the queue of a line.

**Fix.** A line's queue has a lane for each key, at both ends, and the lanes take turns. A full queue drops from its longest lane.
We write to a relay at 7/8 of the pace at which it reads, so that the waiting happens in our lanes. A tunnel's end takes 1,024 segments a second from one key through one relay, after a burst of 4,096.
That was not enough. One key that had twelve operators send it all they could made the relay's budget for all keys run short, and a vote then waited 6 s in the network.
So the relay echoes a mark after each 32 KiB, and we write only a window beyond the last echo. The window shrinks from 1 MiB to 32 KiB while marks come back 200 ms late. That vote now takes under 0.5 s.

**Cost.** An operator sends 1.75 MiB a second through one relay, where it sent 2, after a burst of 14 MiB, where it had 16. It sends at most 1 MiB in a round trip to the relay.
A line has the new message `mark`. A relay of an earlier build skips it, and then there is no window. When a flood began, a vote could still wait behind that first MiB, until [M35](M35.md).

**Tests.** `TestOneMemberCannotUseUpAnothersBudgetAtTheRelays` (`internal/lab/virtual`), `TestALiarThatRepeatsPacketsCostsACommitteeBehindNATNothing` (the same), `TestWhatOtherKeysHaveUsSendDelaysNoVote`, `TestAVoteIsNotHeldUpWhileTheRelaysBudgetIsShort`, `TestSeveralKeysThatFillAQueueLeaveRoomForAVote` (`internal/base/relay`), `TestAFloodOfSegmentsGetsFewAcknowledgementsAndShutsNoOtherRelay` (`internal/base/tunnel`).

**Attacked.** By running, in virtual time. A longer route left the window at its least: [M34](M34.md). The start of a flood still holds a vote up: [M35](M35.md).
Committees of 4 and 7 behind NAT, with two relays, landed blocks of 2 to 13 MB, and one of 7 made 200 keys. Later, the wait for the last call lost the largest: [M54](M54.md).
Three copies of 1 MB through two relays take two round trips, where they took one. By reading: a line's lanes hold 3 MiB together, however many keys there are.
