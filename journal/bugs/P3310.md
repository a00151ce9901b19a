# P3310: `pool cancel` succeeded while a mandate still waited

**Status.** Fixed.

**Found by.** An outside tester (a model). Case: cancel-trusts-an-unfinal-cancellation.

**How it showed.** An interrupted `pool cancel` had a block. A second one went by it, a reorg dropped both, and the command sent only its own again. A repeated `pool withdrawal-address` likewise succeeded after a reorg during a short delay.

**Cause.** A command took its own last record for proof of all before it, which a notice is not. And it looked for earlier runs' records only after its waits.

**Fix.** A notice implies no earlier record. `pool cancel` also waits until the earlier cancellations that it goes by are final, and a wait for the delay ends with a look at the mandates that it began with. Each fails if a reorg has dropped one, and its repeat finishes.

**Cost.** None.

**Test.** `TestACancellationDoesNotRestOnAnEarlierOneThatAReorgDrops` and `TestARepeatDoesNotRestOnAMandateThatAReorgDropsDuringItsDelay`.
