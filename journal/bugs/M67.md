# M67: Under Gloas a leader can take a bid that moves the gas limit away from the pool's target

**Status.** Fixed. It was there at `c99aaf23`, where `gloas.md` listed it among what a leader can do.

**How it showed.** By reading. Only gossip holds a bid's gas limit to the proposer's target, and a leader can take a bid from anywhere. The pool's validator then votes against the pool's `--gas-limit`. Nothing is slashable.

**Cause.** The members did not look at a bid's gas limit.

**Fix.** A member is not the first to vote for a builder's bid whose gas limit is further from the target than that of its own node's block, on the same payload.
A bid that keeps to the target goes as near to it as the parent allows, so it passes whatever the member's own node has built.

**What is left.** The objection ends when the other rules loosen, from round 2f + 2 or halfway to the deadline, since it could otherwise bar the only block that the offers allow. One step of 0.1% is not worth a block.
A self-built payload's gas limit is its builder's own, as before Gloas.

**Cost.** An honest leader whose node took such a bid from a builder loses its round.

**Tests.** `TestAMemberObjectsToABidThatStraysFromTheGasTarget` (`internal/core/engine`).
