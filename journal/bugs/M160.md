# M160: A stranger's record on the lane of a pool that has yet to migrate holds up exits and restarts

**Status.** Open, and listed under the README's [known issues](../../README.md#known-issues). It ends with the migration.

**What happens.** Anybody who knows the lane sends a record there before the opening. One lying operator can. Upgraded members then give and take no view, and sign no exit.
A single restart is still cleared by the fellows' plans. Nothing is slashable, and the migration then needs the guardian's `--never-migrated`.

**Why it is not fixed.** A disk from before the old log changed its guardian or its witnesses takes the true opening for void. So a void record is all that such a disk sees of a migration, and of every move after it.
The control `viewsAnyLog` of [the model](../../model/chainlog/migration.go) passes over such records, and slashes.

These rules were argued, and none was searched or built. The root is that of [S170](S170.md): a short log cannot tell the true opening from a stranger's record.

| Rule | Verdict |
|---|---|
| Pass over records that cannot be an opening | It stops a true stranger, and no liar: each operator can write what a later guardian's opening looks like |
| Pass over records once 2f + 1 witnesses show no longer log | Restored witnesses say so too. That is `viewsAnyLog` |
| Sign exits all the same | A replaced guardian could then exit the keys of restored members |
| A witness signs an end only if it has seen the lane empty at that end | It would close S170. But a record from before the upgrades would bar the migration for good |
| The opening carries each change of guardian and witnesses since the definition, with its votes | It would close both, since any reader could check it. But readers must then fetch strangers' bodies, which their headers void today, and takeovers need a rule. It changes the opening's format, and its size has no bound |

**Tests.** Marked as expected to fail: `TestAStrangersRecordCostsAnUnmigratedPoolNoView` (`internal/node/logkeeper`).
