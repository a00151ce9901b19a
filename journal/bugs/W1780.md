# W1780: a withheld payload's withdrawal let a wrong node refute a sound one

**Status.** Fixed. Found by a developer, as the rest of [W1509](W1509.md). No release has it.

**How it showed.** In virtual time, under Gloas. An epoch's last block took a withdrawal, and its payload was withheld. One node of two took that sum off the blocks' rewards, and its figure was booked.

**Cause.** A payload that could not be read counted as one with no withdrawal. But the block has lowered the balance, and an execution node may also just have failed.

**Fix.** The check reads on to the next payload that came, which lists those withdrawals. Until there is one, nobody is refuted. Nor is anybody if the next bid builds on the unread payload.

**Cost.** A few more blocks are read for a disputed epoch. It left a gap beside one sound node, which was [P1820](P1820.md).

**Test.** `TestTheWithdrawalOfAWithheldPayloadRefutesNoSoundNode`. It was not run on real processes, since the simulated chain has no such withdrawal of its own.
