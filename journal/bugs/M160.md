# M160: A stranger's record on the lane of a pool that has yet to migrate holds up exits and restarts

**Status.** Open, and listed under the README's [known issues](../../README.md#known-issues). It ends with the migration.

**What happens.** Anybody who knows the lane sends a record there before the opening. One lying operator can. Upgraded members then give and take no view, and sign no exit.
A single restart is still cleared by the fellows' plans. Nothing is slashable, and the migration then needs the guardian's `--never-migrated`.

**Why it is not fixed.** A disk from before the old log changed its guardian or its witnesses takes the true opening for void. So a void record is all that such a disk sees of a migration, and of every move after it.
The control `viewsAnyLog` of [the model](../../model/chainlog/migration.go) passes over such records, and slashes.

**Tests.** Marked as expected to fail: `TestAStrangersRecordCostsAnUnmigratedPoolNoView` (`internal/node/logkeeper`).
