# S515: before the migration, young images pass the start check after a hidden move

**Status.** Open.

Case: none; only the model has shown it

**Found by** a developer.

**How it showed.** The model's control `youngImages` has former members sign.

**The cause.** 2f + 1 members that are restored within two epochs of their images look just like a power cut. So do images from before a key's activation, once another key of its committee has planned again.

**The fix.** [The decision](../decisions/before-the-migration.md) has the one rule that would close this, and its price. It was not built.

**The cost.** None yet.

**Tests.** `TestBeforeTheMigrationViewsPassNoImageThatIsTwoEpochsOld`.
