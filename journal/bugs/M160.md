# M160: A stranger's record on the lane of a pool that has yet to migrate holds up exits and restarts

**Status.** Fixed by the lineage of [S170](S170.md): a reader fetches the record's body, and passes over it.

**What happened.** Anybody who knows the lane sends a record there before the opening. One lying operator can. Upgraded members then gave and took no view, and signed no exit.
A single restart was still cleared by the fellows' plans. Nothing was slashable.

**Why it was hard.** A disk from before the old log changed its guardian or its witnesses takes the true opening for void. So a void record is all that such a disk sees of a migration, and of every move after it.
The control `viewsAnyLog` of [the model](../../model/chainlog/migration.go) passes over such records, and slashes.

These rules were argued first. The fix is the last one, with no changes of witnesses. The root is that of [S170](S170.md): a short log cannot tell the true opening from a stranger's record.

| Rule | Verdict |
|---|---|
| Pass over records that cannot be an opening | It stops a true stranger, and no liar: each operator can write what a later guardian's opening looks like |
| Pass over records once 2f + 1 witnesses show no longer log | Restored witnesses say so too. That is `viewsAnyLog` |
| Sign exits all the same | A replaced guardian could then exit the keys of restored members |
| A witness signs an end only if it has seen the lane empty at that end | It would close S170. But a record from before the upgrades would bar the migration for good |
| The opening carries each change of guardian and witnesses since the definition, with its votes | It would close both, since any reader could check it. But readers must then fetch strangers' bodies, which their headers void today, and takeovers need a rule. It changes the opening's format, and its size has no bound |

**Tests.** `TestAStrangersRecordCostsAnUnmigratedPoolNoView` (`internal/node/logkeeper`).
