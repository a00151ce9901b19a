# W13: Duties that landed are counted as missed

**Status.** Open. Found at `c99aaf23`, and listed under the README's [known issues](../../README.md#known-issues).

**How it showed.** Duties that landed are counted as missed: all of a batch in which the node refused one kind, and future slots after a clock was briefly ahead. Breaks P56 of [the promises](../evidence/promises.md).

**Cause.** `Driver.submit` has one error for a batch; `Engine.settle` goes by the wrong clock.

**Lead.** No fix has been tried yet. Begin with the cause.

**Tests.** Marked as expected to fail: `TestAnAcceptedAttestationIsNotCountedAsMissed` (`internal/lab/virtual`), `TestAClockThatWasAheadLeavesNoMissOfASlotToCome` (`internal/lab/virtual`).
