# S3501: a migration brought back stopped keys whose later votes were on the chain

**Status.** Fixed.

**Found by** an outside tester (a model). Case: migration-ignores-older-votes.

**How it showed.** A pool of v0.2.0 was restored to before a stop, and migrated with `--stopped none` while the keys' next pool was down. 4 of 4 were slashed when that came back. This is the curable part of [S1892](S1892.md).

**Cause.** The migration watched the chain only from its own start.

**Fix.** Each member tells its store's watermark. From the epoch that f + 1 of them give, the command reads each imported key's rewards. A vote there is a doubt that halts. An epoch that no node has, or members that give no watermark, are a doubt that `--accept` ends. `model/chainlog/loststops.go` has the controls `readsNoPast` and `passesUnread`.

Members that were restored do not know their own later votes either, and no chain says who cast one. The guardian's word on that is the removal of `KEY.voted`, as for a vote that the watch saw. `KEY.shown` keeps the next run from finding the same votes again.

**Cost.** One request for each epoch since the members' last vote. Where nodes have pruned those, the guardian needs an archive node, or names each imported key with `--accept`.

**What remains.** A stopped key that has never voted since: see S1892.

**Tests.** `TestAMigrationFindsVotesFromBeforeItsWatch`, `TestNoDrawnPastPassesAVoteOrAnUnreadEpoch`, `TestVotesAreLookedForFromWhereFPlusOneMembersKnowOfNone`, `TestAKeyWhosePastIsUnreadMigratesOnlyIfItIsAccepted`, and a mutant for each control.
