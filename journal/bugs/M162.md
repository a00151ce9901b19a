# M162: A former guardian can bar a pool's migration for good

**Status.** Open, and listed under the [known issues](../../docs/limits.md#known-issues).

**What happens.** A former guardian sends an opening with an end that no log has. If the old log has a takeover, or the guardian in force also came before that one, its lineage could be that of a longer log. Readers then take no later opening.
The validators sign on, but upgraded members sign no exit, and only fellows or a vouch clear a restart.

**Why it is not fixed.** A reader that passed over such a record could take a second opening, which is [S170](S170.md). A lineage that had to hold the reader's own links would close the second case. That was not searched.

**Tests.** Marked as expected to fail: `TestAFormerGuardianAloneCannotBarTheMigration` (`internal/keys/poollog`), for the second case.
