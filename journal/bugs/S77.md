# S77: a thief of the hot key makes a dropped sharing look new, and the gate lets its key be dealt with no evidence

**Status.** Fixed. It was a way round the fixes of [S45](S45.md) and [S46](S46.md).

**How it showed.** As in S46, `pool apply --dropped` ordered a dropped refresh again while a later move was unseen. The hot key logged the sharing that the mandate names, under a watermark of the next epoch.
`pool refresh`, from a folder without the dropped entries, then dealt every key with no evidence. The audit of that run found no slashable pair, but the gate is what rules one out.

**Cause.** Such a folder told a sharing that has come back by its old watermark, which the hot key chooses. Members that have lost the sharing do not call it doubtful.

**Fix.** A generation also counts as from before the takeover if a mandate has named a dropped sharing for it.

**Cost.** None that was seen. If that move is withdrawn and its generation is dealt anew, the next move still needs cleared members.

**Tests.** `TestAThiefsWatermarkDoesNotMakeADroppedSharingLookNew` (`internal/lab/virtual`). `TestASharingThatAnEarlierBuildHasBroughtBackDoesNotLookNew` keeps the watermark's part tested. The rule is that of `unseen.pml`'s `RETURN_IS_EVIDENCE`.

**Attacked**, by reading only. It only doubts more generations, and evidence or `--risk-slashing` ends that.
A second reader found, by reading, that a stop comes back by a mandate that names no sharing. So [S100](S100.md) takes no stop for new.
