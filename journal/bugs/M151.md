# M151: A half-upgraded committee misses its vote on a payload that is late or withheld

**Status.** Closed on 2027-01-10: no duty runs beside a member on v0.2.0 any more. The fix below, its tests and its planted bug are deleted.

**How it showed.** Two members of four run `943b0e31`, and the payload never comes. They vote at 6 s and give up at 9 s. The other two sign from 9 s on. Nothing is slashable.

**Cause.** Before 9 s, a withheld payload looks just like one whose blobs are still on their way. To follow the old members is to sign [a vote that may be false](../decisions/true-payload-votes.md).
We had taken that for a proof that no fix exists. But only our own partials must wait.

**Fix.** If f + 1 members have denied early, and our node has no last word at 8.25 s, we tell those members that their vote is decided (`engine/earlyvoters.go`). They then send their partials.
From 9 s on we add ours, but only if our node's last word is that very vote. So the rule of `model/payload.pml` stands. Liars alone cannot bring this about, and without f + 1 members the rest had no quorum anyway.

The engine of `943b0e31` ran beside ours in one test process, with hops of 140 ms, in every order of the members. No real processes were run.

| Old members | Orders | True votes before | after | With a payload at 8.9 s: false votes |
|---|---|---|---|---|
| 2 of 4 | 6 | 0 | 6 | 0 |
| 3 of 7 | 35 | 0 | 35 | 0 |
| 4 of 7 | 35 | 0 | 34 | 0 |

**Cost.** If the blobs come after 8.25 s, the old members can no longer follow the others to the full vote.

**What is left.** Four old members that are the collectors and the spare send their partials to nobody else, and would need ours before 9 s.
And with up to f old members beside a faulty one, the vote is still missed. To concede to so few would let a liar that poses as old draw one member away from the vote that the others decide.

**Tests.** `TestAWithheldPayloadGetsItsVoteBesideMembersOfAnEarlierRelease` and `TestAConcededDenialIsNotSignedIfItTurnsOutFalse`. Marked as expected to fail: `TestAWithheldPayloadGetsItsVoteBesideFourOldMembersInARow` (all `internal/core/engine`).
