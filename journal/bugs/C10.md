# C10: a second pool stalled the chain follower, and took more than the capacity

**Status.** Fixed.

**Found by** the independent reviews and fault tests of `c99aaf23`.

**How it showed.** The first pool's new validator had no index for minutes. An operator with a capacity of 9 held 36 shares.

**Cause.** `Manager.Proved` waited again for as long as one more proof was withheld, before the follower looked anything up. And a share that had moved on took no seat, though its pool chooses when it is erased.

**Fix.** The follower looks up and checks first, and erases last. `Proved` waits three times at most. After a failed round it goes on with the pools whose members have all answered, or else without the silent members.
An operator takes no new seat while its seats and its unerased shares together are twice its capacity. So a full operator still gets a seat in a rebalance.

**Cost.** After three failed rounds, the sharings of the silent members wait for the next epoch. A poll can still wait 6 s. The certificate and the limit of a validator that has moved on still stay in the vault, and take no seat.

**Tests.** `TestASecondPoolCannotKeepANewValidatorOutOfService`, `TestASecondPoolCannotMakeUsHoldMoreSharesThanOurCapacity`, `TestASecondPoolThatWithholdsProofsHoldsUpNoOtherPoolsErasure`. `TestAFullOperatorGetsANewSeatBeforeTheOldShareIsErased` bounds the cost.

**Attacked.** Three pools could each stay silent in one of the three rounds, with new sharings in each poll, so that a fourth pool's old shares were not erased.
A pool that has been slow now waits, for the rest of the epoch, until no other has anything to erase (`TestThreePoolsThatWithholdProofsInTurnHoldUpAnErasureOnlyOnce`, which failed before). What stays in the vault is [C15](C15.md).
[A second reader](../evidence/key-life-second-review.md) read that second fix. It only leaves sharings out of a round, so it erases no share sooner.
