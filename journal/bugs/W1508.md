# W1508: a cancellation went unsaid, and failed commands that need no payer

**Status.** Fixed. Found by an outside tester. Cases: export-cancels-in-silence, damaged-payer-fails-free-commands. No release has it.

**How it showed.** An export cancelled a waiting order, and said only that nothing was sent. Beside a damaged `payer.vault`, `pool plan` did its work and then failed.

**Cause.** The fix of [L1501](L1501.md).

**Fix.** The export says what it has cancelled. A payer that cannot be read is named among what the command could not read.

**Cost.** None.

**Test.** `TestAnOrderThatBlocksPassedOverDoesNotLandAfterTheNextCommand`, `TestACommandThatSendsNothingNeedsNoPayer`.
