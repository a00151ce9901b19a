# L16: After a takeover, the proof of a withdrawn stop was good again

**Status.** Fixed.

**How it showed.** A takeover dropped the withdrawal of a stop. A thief of the guardian's keys and of the hot key signed a new stop with the old proof, and the log took it.
The members would then erase their shares, although the owner may have destroyed the keystore. A stop that a takeover had closed, and whose sharing was only locked, even came back by `pool apply --dropped`.

**Cause.** The log forgets a proof with its dropped mandate, and a takeover frees the proof of a stop that it closes. A dropped stop's sharing needs that to come back.
The fix of [L11](L11.md) and [L15](L15.md) had widened this: at c99aaf23 a kept stop's proof stayed spent, and `pool apply --dropped` spent a dropped one again.

**Fix.** A proof names its chain of mandates. A witness prepares a proof for an earlier chain, or one that it has in a dropped mandate, only if it has kept the decided sharing of that very stop.
Otherwise the stop takes the keystore, and the gate lets `pool stop` through for that. A stop that was only locked does not come back.
To ask for the keystore always was simpler, but a key that had left with its owner would then have kept its seats for good.

**Cost.** A change of meaning: after a new takeover, the `pool_id` of a stop's statement is that takeover's digest. v0.1.0 cannot follow such a log anyway.
A dropped stop needs its keystore if 2f+1 of the present witnesses do not have it, or if it was ordered after a takeover that was itself dropped. Until then its key is held, and other keys are not.
As for the delay, it takes one honest witness among any 2f+1. After a takeover of v0.1.0, that witness must also have kept the dropped mandate.

**Tests.** `TestTheProofOfAWithdrawnStopStaysSpentAfterATakeover`, `TestTheProofOfAStopThatATakeoverHasClosedIsSpent`, `TestAStopThatWasOnlyLockedDoesNotComeBack`, `TestADroppedStopThatNoWitnessKnowsComesBackWithItsKeystore`, `TestAKeyWhoseStopWasDroppedIsNotCalledImported`,
and `proof_serves_once` in `model/pool/dropped.pml`.

**Attacked.** [A second reader](../evidence/key-life-second-review.md) read the chains of mandates, `checkNotRevived` and the stops that come back, and found no way to use an old proof. That was by reading only.
