# S170: A second migration, from restored folders, let former members sign again

**Status.** Fixed.

**What happened.** A pool changes its guardian or its witnesses in the old log, migrates, and stops or moves a key. Then 2f + 1 of the earlier witnesses, the former members and the pool's folder come back from before that change, and hear of nobody with more.
To them the opening is void, so they rightly take no view. But `pool status` said to migrate, and `pool migrate` did. They took that second opening, and every record of the true log stayed void.
Views compare only the lane's word, which is the same for everybody. So they were cleared, and voted for the key that had left.

**The fix.** An opening carries its log's lineage: the changes of guardian, and the takeovers. A reader need not accept the true opening, only see that it may be one. It then takes no later opening. That is a rule of the fold, so it also holds for a thief who uses no command.

| Option | Verdict |
|---|---|
| Only the first record opens a lane | One stranger's record bars the migration for good |
| An opening names how many records it passes | A stranger sends one more before each attempt |
| A reader stops at any record that reads as an opening | Each operator can write one, and it looks just like a later guardian's |
| Views also compare the old log's end | The restored members agree with each other |
| The guardian's word, in the opening | The first fix. A guardian, or a thief of a former one's keys, could give it falsely |
| A lineage of guardians alone | A takeover can drop a change of guardian, and readers on either branch then pass over the other's opening. The controls `skipsTakeovers` and `trustsOwnBranch` |
| Stop at each valid lineage | A former guardian bars any pool's migration for good. The control `mindsFormer` |
| **A lineage with takeovers, judged against the reader's own copy** | Chosen. It holds in all 365 states of [its model](../../model/chainlog/lineage.go) |

**The price.** A reader cannot know that its copy is whole. So the guardian in force can bar the migration with a made-up end, and so can a former one if the log has a takeover: see [the limits](../../docs/pool.md#migrate-an-old-pool). [M160](M160.md) had the same root.

**Tests.** `TestAFormerGuardiansWordDoesNotMigrateAPoolASecondTime`, `TestARestoredPoolDoesNotMigrateASecondTime` (`internal/lab/released`), `TestAShortOldLogTakesNoSecondOpening` (`internal/node/logkeeper`), `TestNoTwoCopiesOfTheOldLogTakeDifferentOpenings` (`internal/keys/poollog`), and the control `opensAgain` of [the model](../../model/chainlog/migration.go).
