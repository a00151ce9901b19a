# M1000: a pool whose witnesses were all restored could never migrate

**Status.** Fixed.

Case: none; seeds 3019, 3169 and 3295 of the drawn upgrades

**Found by** a developer, who counted the drawn upgrades that ended with no migration.

**How it showed.** `pool migrate` said that the witnesses catch up within an epoch. They never did, and their idle keys waited for that migration.

**Cause.** The witnesses were back from before the other operators' admission, so they knew nobody with the later entries. The pool's folder had those, but gave its log to operators only after a migration.

**Fix.** If too few witnesses have signed its end, the command gives its log to those that are behind, and waits for them. They judge it as they judge a peer's. [The model](../../model/chainlog/branches.go) holds with that step.

**Cost.** Such a run waits for up to two epochs.

**Test.** `TestAPoolMigratesAlthoughOnlyItsFolderLeadsToTheWholeOldLog`, and the mutant `migrate-leaves-witnesses-behind`.
