# M66: No subscription for an aggregate just after a start or a reshuffle

**Status.** Fixed. It was there at `c99aaf23`, where `safety.md` gave it up.

**How it showed.** A member that had missed an early selection never told its node of that aggregator. A real node then has few of the committee's votes, or none. Nothing is slashable.

**Cause.** Only a completed early selection led to a subscription.

**Fix.** From the slot before, a member subscribes for each attester of which it does not know that it is not selected. A reshuffle that gives a known aggregator another committee is subscribed for too.

**Cost.** In the two slots after a start, a new seat or a reshuffle, and while a committee completes no early selection, the node joins the subnets of all those attesters: about ten a slot for 300 seats.
The node gets at most one slot's notice, where it usually gets over one. Whether a real node finds its peers in that time was not measured.

**Tests.** `TestAMemberThatHasJustStartedSubscribesAhead` and `TestAnAggregatorThatIsReshuffledIsSubscribedForAgain` (`internal/core/engine`).

**Attacked.** Both tests fail with the fix taken out. By reading, no peer's frame can add a subscription beyond our own attesters of two slots, and the set is pruned in each slot.
