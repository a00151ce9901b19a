# M67: Under Gloas a leader can take a bid that moves the gas limit away from the pool's target

**Status.** Fixed. It was there at `c99aaf23`, where `gloas.md` listed it among what a leader can do.

**How it showed.** By reading. Only gossip holds a bid's gas limit to the proposer's target, and a leader can take a bid from anywhere. The pool's validator then votes against the pool's `--gas-limit`. Nothing is slashable.

**Cause.** The members did not look at a bid's gas limit.

**Fix.** A member is not the first to vote for a builder's bid whose gas limit is further from the target than that of its own node's block, on the same payload.
A bid that keeps to the target goes as near to it as the parent allows, so it passes whatever the member's own node has built.

**What is left.** The objection holds only in the first round, and only while the member's own block would pass: see [M94](M94.md). One step of 0.1% is not worth a block.
A self-built payload's gas limit is its builder's own, as before Gloas.

**Cost.** An honest leader whose node took such a bid from a builder loses the first round.

**Tests.** `TestAMemberObjectsToABidThatStraysFromTheGasTarget` (`internal/core/engine`).

**Attacked**, by running. Honest nodes with different gas limits, beside dead members and liars, lost blocks: [M94](M94.md). By reading, all members have the same target, since it is the pool's.
