# S563: a doppelganger check passed on a reading of the log of any age

**Status.** Fixed.

Case: dead-second-import-drops-history

**Found by.** An outside tester, on real processes.

**How it showed.** A second import brought a vote for 20 epochs ahead, and was killed at its switch. Three members' execution node had gone down just before. Their check of the first import passed, they voted under the history, and the old vote surrounded theirs.

**Cause.** The check looked for a later import in the last head that the member had read, however old.

**Fix.** It needs a head of this epoch or the last. It also waits while a later import has an open mandate, which covers a switch that lies just past that head.

**Cost.** A new import does not begin to sign while over f members' execution nodes are down or stuck, or while a second import is left unfinished.

**Test.** Two cases of `TestNoCheckPassesBesideAnotherImport`, and the model's controls `passesOnOldReading` and `passesUnderMandate`. `TestAFirstImportsHistoryHoldsWhateverBecomesOfASecond` demanded votes from members on stuck nodes, which is this bug. It now demands none until the nodes move, and votes afterwards.
