# L651: a halted key got a deposit

**Status.** Fixed.

Case: deposit-for-halted-key

**Found by.** An outside tester.

**How it showed.** v0.2.0 made a key and could not write its deposit. The migration halted the key. The next `pool create` wrote its deposit, and `splitkey verify` called that valid.

**Cause.** The pool, the members and `verify` each had their own list of keys that take no deposit, and none had the halt.

**Fix.** All three ask `Validator.CheckFirstDeposit`. A top-up is refused too, unless the key has less than a full stake, and so needs one before it can exit.

**Cost.** `verify` refuses an old file that has a halted key's deposit.

**Test.** `TestAHaltedKeyGetsNoDeposit`, `TestVerifyGoesByWhatHasBecomeOfADepositsValidator`.
