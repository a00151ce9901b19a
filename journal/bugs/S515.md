# S515: before the migration, young images pass the start check after a hidden move

**Status.** Narrowed, and open. No rule among the former members closes it and still lets an upgrade sign throughout.

Case: none; only the model has shown it

**Found by** a developer.

**How it showed.** The model's control `youngImages` has former members sign.

**The cause.** Members that are restored within two epochs of their images look just like members that have been upgraded. `TestAnUpgradeBesideADeadMemberLooksLikeARestorePastAHiddenMove` in `model/startcheck` plays both runs, in which each running member has the same disk and hears the same. One is an upgrade beside a dead member. In the other a restore and a liar slash.

**What is fixed.** An image from before a key's activation used to pass once another key of its committee had planned again. It now [keeps a mark](M547.md). A restore under an earlier release, or of the vault alone, leaves none.

**The attempt that failed.** We let no view count before the opening. The marked test then passed. But in `TestFoldersThatAreUpgradedAtOnceSignBeforeTheMigration` a healthy pool landed 0 of 25 votes and 0 of 10 blocks after its upgrade, so we took that out.

**Tests.** `TestBeforeTheMigrationViewsPassNoImageThatIsTwoEpochsOld` is expected to fail. `TestLaterPlansOfOtherKeysPassNoQueuedKeyOnADiskThatHasRested` passes.
