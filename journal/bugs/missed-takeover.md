# missed-takeover: A copy of the log refused a valid takeover for good

**Status.** Fixed for a copy that has missed an earlier takeover. Two narrower cases stay, and are under **Cost**.

**How it showed.** A copy was away while a takeover dropped its last entry. A later takeover named a witness that had been admitted in between. The copy never followed.

**Cause.** A copy that ends in a dropped entry was offered only the last takeover, and checks that against its own guardian and operators.

**Fix.** It is also offered the first takeover that it has missed, and goes forward from there.

**Cost.** One more entry in such an offer. A copy still refuses a takeover with a witness that its own branch has retired, or has never admitted.
It cannot tell that from the takeover of a thief whose operators have left, which would wait for no delay. A further takeover with witnesses that it knows brings it along.

**Tests.** `TestACopyThatHasMissedATakeoverFollowsALaterOne`, `TestACopyThatHasRetiredATakeoversWitnessFollowsTheNextTakeover`.
