# X941: a guardian that never took over can bar the migration

**Status.** Open.

**Found by.** A reading of the journal, which had it as an accepted cost.

**How it shows.** That guardian sends an opening whose lineage has its own naming. The true opening is then refused for good. Since [S1300](S1300.md) the record also ends each lease, so the validators stop.

**Cause.** A lineage shows the mandate that names a guardian, and not its confirmation.

**Fix.** None is safe. The named guardian can make up a confirmation, four operators and their signed end, all alone. If the log has truly gone on so, the same record is its true opening, and a reader that was restored to before the confirmation has the same copy.
`TestSomeFalseOpeningsAreTrueOnesOfALogThatTheReaderCannotRuleOut` builds that record, and opens a lane with it.

| Option | Verdict |
|---|---|
| A lineage carries each confirmation, with the witnesses' votes | The openings that v0.3.0 has written lack it. A reader that passes over those can take a second opening, which is [S170](S170.md) |
| The reader's own witnesses must have signed the end | A true log can have changed its witnesses too, with the same result |
| The reader goes by a cancellation | That has no entry, and may have come too late |
| A later opening by the reader's own guardian overrules the named one's | Operators restored to between the naming and the confirmation then take a second opening from the replaced guardian: S170 again |

**Test.** Marked as expected to fail: `TestAGuardianThatNeverTookOverCannotBarTheMigration` and `TestAGuardianThatNeverTookOverEndsNoLease`.

**Since [the retirement](../decisions/retiring-the-old-programs.md).** Still open, and worse: such a pool signs nothing on the new release, and must stay on v0.3.1, whose lease that record does not end. The lease's test has gone with the lease.
