# S515: before the migration, young images pass the start check after a hidden move

**Status.** Fixed by [the retirement](../decisions/retiring-the-old-programs.md): no share of the old log signs before the opening is final. Members on v0.3.1 keep the bug. `TestNoRestoreUnderAnEarlierReleaseBringsBackAKeyThatMovedWhileItWasQueued` has lost its mark, and passes. The rest of this file is from before that.

Case: none; the model and the [drawn upgrades](../evidence/drawn-upgrades.md) show it

**Found by** a developer.

**How it showed.** The model's control `youngImages` has former members sign.

**The cause.** Members that are restored within two epochs of their images look just like members that have been upgraded. `TestAnUpgradeBesideADeadMemberLooksLikeARestorePastAHiddenMove` in `model/startcheck` plays both runs, in which each running member has the same disk and hears the same. One is an upgrade beside a dead member. In the other a restore and a liar slash.

**What is fixed.** An image from before a key's activation used to pass once another key of its committee had planned again. It now [keeps a mark](M547.md).
That fix had let an old vault beside a current store bring back a key that moved while it was queued. Each start now raises the store's watermark of such a key to its handover, and views pass no queued generation under that. It costs nothing. The model's control is `limitOnlyInVault`.

**What is left of queued keys.** A restore before the first start on this release leaves no trace, however old the image. The disks are those of members whose key has not moved. To hold them back is M547 again, in a pool that follows the upgrade's steps.

**The attempt that failed.** We let no view count before the opening. The marked test then passed. But in `TestFoldersThatAreUpgradedAtOnceSignBeforeTheMigration` a healthy pool landed 0 of 25 votes and 0 of 10 blocks after its upgrade, so we took that out.

**Tests.** Expected to fail: `TestBeforeTheMigrationViewsPassNoImageThatIsTwoEpochsOld` and `TestNoRestoreUnderAnEarlierReleaseBringsBackAKeyThatMovedWhileItWasQueued`.
These pass: `TestLaterPlansOfOtherKeysPassNoQueuedKeyOnADiskThatHasRested` and `TestNoOldVaultBringsBackAKeyThatMovedWhileItWasQueued`, which catches the mutant `old-handover-is-forgotten`.
