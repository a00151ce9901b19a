# P3314: three fixes refused Charon's lock, and held up an urgent exit

**Status.** Fixed.

**Found by.** An outside tester (a model). Cases: charon-lock-is-refused, waiting-notice-stops-an-urgent-exit, damaged-deposit-file-stops-every-request. No release has these.

**How it showed.** `--outside` refused Charon's `cluster-lock.json` from its version 1.7 on. `pool request exit`, which needs no gas, waited for a notice that could not land, and failed on a damaged old file of deposits.

**Cause.** [P3303](P3303.md) took a signature of 65 bytes for a damaged key. [P3300](P3300.md) landed notices wherever a folder that can send read the log. [P3301](P3301.md) needed every file of deposits.

**Fix.** Only a whole key in a field that we do not read has a JSON file refused. A command that gives no order leaves a notice's transaction alone, and warns. A damaged file vouches for no key, and fails nothing.

**Cost.** While a notice waits, such a command cancels no other transaction either.

**Test.** `TestNoLineOfAListIsDroppedOrMisreadInSilence`, `TestANoticeThatCannotLandHoldsUpNoRequestToExit` and `TestADamagedFileOfDepositsCostsOnlyItsOwnKeys`.
