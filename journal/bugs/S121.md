# S121: a plan from a wrong clearing ended the doubt after a restart

**Status.** Fixed. It was a gap in the fix of [S26](S26.md), and begins only where that bug has cleared the members. The model had it as an assumption.

**Found by** a sweep of 10,000 drawn histories on new seeds, in 2,010,097 and 2,017,671.

**How it showed.** Members were cleared while the witnesses had lost a handover, and planned past its watermark. Then they started again: from a backup of that time, or before they had looked at the entry, which was back by now.
The witnesses showed them the watermark, and they were cleared all the same. Whole operators in virtual time voted over a stop in the same way, to the end of the run.

**Cause.** A plan for the watermark's epoch or later counted as proof that the member had promised nothing. It proves that only if its writer knew of the watermark.
Only a running process took a clearing back, and the disk did not say what a plan's writer had known.

**Fix.** Each stored plan says how many watermarks its writer knew of, up to the plan's epoch. If the witnesses show more, the plan ends no doubt. The number is in the plan itself, so no mix of old stores, vaults and logs parts the two.
The model finds the bug as `anyPlanEndsDoubt`, and holds with the fix. The fix only refuses more.

**Cost.** A member that has planned past an open watermark without having its entry, and then restarts, needs 2f + 1 fellows' plans, or `pool resume`.
That is every member, if the watermark was only locked: see [M63](M63.md). It is also each member that is upgraded beside an open watermark, since no earlier build has counted any.
The store keeps its version and its size: the number is added to the byte that says whether there is a plan. An earlier build takes such a plan for one of v0.1.0.

**Limits.** A plan that is found still counts for its own epoch, since a short absence must need nobody. The number stops at 253, so a generation with more watermarks than that is as it was before the fix.
It is a count, so a watermark that was only locked, and never decided, can stand in it for a later one that was lost.

**Tests.** `TestPlansFromAWrongClearingEndNoDoubtAfterARestart` (`internal/lab/virtual`), and both seeds in `TestSeedsThatSignedOnAfterALostWatermarkHadTurnedUp`. They fail without the fix.
`TestAPlanEndsADoubtOnlyIfItsWriterKnewOfEachWatermark` has the cases of the count. Three older tests in `internal/core/recovery` now write their first plan knowing of the watermarks, and want what they did.

**Attacked.** With real processes, which showed those two costs.

**Attacked** afterwards, with real processes. With real processes, a refresh died with its watermark locked and not decided, and two members restarted epochs later: the key stopped until `pool resume`, in 2 of 2, and did not on `b9439d7c`. Beside an old open watermark, a rolling upgrade from `b9439d7c` missed nothing with all members alive, and stopped the key until `pool resume` with one dead. Ways round the fix were only looked for by reading, and none was seen.
