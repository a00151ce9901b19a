# S33: a thief of the hot key could cancel a second import's history, by logging the first import again

**Status.** Fixed. It was a gap in the fix of [S3](S3.md), and was found while [M16](M16.md) was fixed.

**How it showed.** A key was imported twice, the second time with a history up to epoch 50. No member had the second certificate, as if all were back from before it.
The hot key logged the first watermark again. A member then ended its doppelganger check, and could sign from epoch 13. No signature was made in that test.

**Cause.** Members looked only at what followed the *last* mention of their import in the log. That was how the owner overruled a thief, and a thief could do the same to the owner.

**Fix.** They look at all that follows its first mention. Only the owner's [last word](M16.md) overrules a fuller import.
An import whose own watermark is followed by a fuller one already takes a watermark that lies a slot higher. And the pool logs a watermark again unless it is the last, so a thief gains nothing by logging it early.

**Cost.** That of M16, and at most the first few slots of such an import for a proposal.

**Tests.** `TestAThiefThatLogsTheFirstImportAgainEndsNoCheck` failed before the fix. Also `TestAnImportIsNotHeldUpByAThiefThatHasForeseenIt`.

**Attacked.** By running: with the last mention in place of the first, its test fails. By reading, the search for a higher slot ends, since the log bounds the watermarks.
