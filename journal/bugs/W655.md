# W655: `verify` refused a true file once one of its validators had left

**Status.** Fixed.

**Found by.** An outside tester.

**How it showed.** After `pool free`, `splitkey verify --deposits` said that a key "is not in the cluster file, or has two deposits".

**Cause.** It looked keys up among the certificates, and the cluster file drops that of a validator which has left.

**Fix.** Such a deposit is checked against the log. `verify` warns against sending it, and lists its key under `left`.

**Cost.** None.

**Test.** `TestVerifyGoesByWhatHasBecomeOfADepositsValidator`.
