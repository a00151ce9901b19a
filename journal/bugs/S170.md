# S170: A second migration, from restored folders, let former members sign again

**Status.** Open for a guardian's false word, and listed under the README's [known issues](../../README.md#known-issues). Without that word it is fixed.

**What happened.** A pool changes its guardian or its witnesses in the old log, migrates, and stops or moves a key. Then 2f + 1 of the earlier witnesses, the former members and the pool's folder come back from before that change, and hear of nobody with more.
To them the opening is void, so they rightly take no view. But `pool status` said to migrate, and `pool migrate` did. They took that second opening, and every record of the true log stayed void.
Views compare only the lane's word, which is the same for everybody. So they were cleared, and voted for the key that had left.

**The fix.** An opening counts only as the lane's first record, or with the guardian's word that the pool has never migrated. That is a rule of the fold, so it also holds for a draft that is applied late, and for two folders that race.

| Option | Verdict |
|---|---|
| Only the first record opens a lane | One stranger's record bars the migration for good |
| An opening names how many records it passes | A stranger sends one more before each attempt |
| A reader stops at any record that reads as an opening | Each operator can write one, and it looks just like a later guardian's |
| Views also compare the old log's end | The restored members agree with each other |
| **The guardian's word, in the opening** | Chosen |

**What is left.** A guardian, or a thief of a former one's keys, can give that word falsely. [M160](M160.md) has the same root, and the rules that were weighed for both.

**Tests.** Marked as expected to fail: `TestAFormerGuardiansWordDoesNotMigrateAPoolASecondTime`. Unmarked: `TestARestoredPoolDoesNotMigrateASecondTime` (`internal/lab/released`), `TestAShortOldLogTakesNoSecondOpening` (`internal/node/logkeeper`), and the control `opensAgain` of [the model](../../model/chainlog/migration.go).
