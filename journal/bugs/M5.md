# M5: One liar deposes every honest leader of a large block, and so chooses to lead

**Status.** Fixed, by one design with [M4](M4.md) and [M12](M12.md).

**Found by** the independent reviews and fault tests of `c99aaf23`.

**How it showed.** One liar deposed every honest leader of a large block. A slow taker, or small blocks at the other members, cost an honest leader its round too. Breaks P4 of [the promises](../evidence/promises.md).

**Cause.** Any f + 1 votes shortened a member's wait for the bulk, though f of them could be liars' and shown to that member alone. Its round change and theirs then took everybody along.
And the bulk went to one member at a time, so a liar that answered first and then slowly held up all copies.

**Fix.** Only a quorum's votes shorten the wait. A large bulk goes to all members at once, each with a window of its own. The f that have most come first, and the others get what the uplink has to spare.
Receipts that overtake each other count as jitter and not as a queue, since a copy can no longer be skipped by an early go-ahead.
A leader whose block is the only large one can still lose its round on slow links. That round no longer counts as a faulty leader's, so f liars after it leave the next one its time.

**Cost.** On fast links a leader sends up to 3f copies of a large block, where it sent about f. In the engine's test network with 10 Mbit/s, a vote waits up to 70 ms for the uplink of a leader of 7, where it waited 41.
A member that has voted waits for the rest of the round's share, where f + 1 votes had it leave after three messages.

**Tests.** In `internal/core/engine`: `TestOneLiarCannotDeposeEveryHonestLeaderOfALargeBlock`, `TestALiarThatTakesABulkSlowlyDoesNotCostTheLeaderItsRound`, `TestALargeBlockAmongSmallOnesAndTwoLiarsCostNoProposal`,
`TestARoundThatIsLostToItsBlocksSizeCountsAsNoFaultyLeaders` and `TestALargeBulkIsNotSlowedByJitter`. The lab's liars tell these lies under `withhold`. `model/turns.pml` has both as weakenings.

**Attacked** together with [M4](M4.md).
