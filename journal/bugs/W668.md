# W668: `pool broadcast --json` listed a validator twice

**Status.** Fixed.

**Found by.** A developer, by reading.

**How it showed.** Given two exits for one index, it listed that validator as sent and as refused.

**Cause.** It kept refusals by index, and listed by exit.

**Fix.** It tries a validator's exits until one is taken, and lists the validator once.

**Cost.** None.

**Test.** `TestBroadcastListsEachValidatorOnce`.
