# M94: The objection to a bid's gas limit loses blocks

**Status.** Fixed. It came with the fix of [M67](M67.md).

**How it showed.** Some honest nodes took a bid that was a step off the gas target, and the others built 1 MiB on target. f members were dead, or reported a rich bid first.
Of 228 runs, with 4 or 7 members and hops of 50, 140 or 200 ms, 63 lost the block. Without the objection 14 did, which is [M95](M95.md). Broke P4 of [the promises](../evidence/promises.md). Nothing is slashable.

**Cause.** Where over f members reported a bid, no self-built block could pass, and the objection barred the bid too until round 2f + 2. And it cost every honest bidder its round, beside the f faulty leaders' rounds.

**Fix.** A member objects only in the first round, and only if its own block would pass. Now 16 of those runs lose the block.

**Cost.** A lying leader can move the gas limit a step if it leads a later round, or if one honest member's offer is outbid by over f reports, its own among them.
Two runs still lose a block that they would land without the objection: 7 members of which 2 are dead, round trips of 400 ms, and an honest first leader with such a bid.
The members cannot tell that leader from a liar.

**Tests.** `TestHonestNodesWithDifferentGasLimitsLoseNoBlock` (`internal/core/engine`) fails without either condition.

**Attacked**, by reading only. It only drops an objection that was not there at `c06a5065`. A member with no block of its own never reaches the new condition.
