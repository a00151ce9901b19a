# P3313: the pool's history left out a stopping validator's last five epochs

**Status.** Fixed.

**Found by.** An outside tester (a model). Case: history-drops-a-stopping-validator.

**How it showed.** `/v1/history` counted one vote where the pool had sent two, from the epoch before a stop's switch until the stop.

**Cause.** The watch dropped a key once the head had its switch, and counts an epoch's votes two epochs later.

**Fix.** It follows a stopped key's account until its last epoch is counted, and counts its votes and blocks up to its stop.

**Cost.** None.

**Test.** `TestTheHistoryCountsAStoppingValidatorUntilItsStop`.
