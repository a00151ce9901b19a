# S47: members whose clearing was taken back cleared each other again

**Status.** Fixed. It was a gap in the fix of [S26](S26.md), and nothing was slashable that had not been before it.

**How it showed.** Four members came back from disks of before a stop, and were cleared while the only bystander was away. Once it was back they all had the stop's entry, and went on voting to the end of the run.
They had started a fifth of a slot apart. The test that came with the fix starts them in the same instant.

**Cause.** Each member looks at its log once in a slot. The first took its clearing back, asked its fellows, and found three plans, which cleared it for good. Then the second did the same.

**Fix.** A member whose clearing is taken back heeds no fellow's plan until the next epoch has ended. The model finds this bug as `noHoldOff`, and holds with the fix.

**Cost.** A member that alone has its clearing taken back sits out up to two epochs.

**Limits.** A plan that a member had adopted before still counts for its epoch. A member that started again before it had looked at the new entry took nothing back, until the fix of [S121](S121.md).

**Tests.** `TestRestoredWitnessesThatLearnOfAStopInTurnDoNotClearEachOther` and `TestFellowsThatHaveYetToLearnOfAnOldWatermarkGiveNoClearingAndNoPlanBack`. Both failed before the fix.

**Attacked.** Only by reading, which found nothing. With the fix taken out, its second test fails.
