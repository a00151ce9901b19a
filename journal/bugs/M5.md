# M5: One liar deposes every honest leader of a large block, and so chooses to lead

**Status.** Open. Found at `c99aaf23`, and listed under the README's [known issues](../../README.md#known-issues).

**How it showed.** One liar deposes every honest leader of a large block, and so chooses to lead. A slow taker, or small blocks at the other members, cost an honest leader its round too. Breaks P4 of [the promises](../evidence/promises.md).

**Cause.** Any f + 1 votes shorten `votesExpiry`, and `bulkSender.current` stays with one member.

**Lead.** Begin with the cause. A trial patch was written to show it, and is no fix.

**Tests.** Marked as expected to fail: `TestOneLiarCannotDeposeEveryHonestLeaderOfALargeBlock` (`internal/core/engine`), `TestALiarThatTakesABulkSlowlyDoesNotCostTheLeaderItsRound` (`internal/core/engine`), `TestALargeBlockAmongSmallOnesAndTwoLiarsCostNoProposal` (`internal/core/engine`).
