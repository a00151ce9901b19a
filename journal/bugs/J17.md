# J17: a second safeguard hid a mutant from its test

**Status.** Fixed. **Found by** a developer who ran the mutants near a change.

**How it showed.** `import-check-ignores-the-log` survived `TestAFullerHistoryHoldsWhoeverHasMissedIt`, at `e09d29c0`.

**Cause.** The test looked only at the votes. By reading, since [S125](S125.md) a member keeps a proved history even if its check has ended too soon.

**Fix.** The test also wants the check still open while the fuller import has reached nobody. The mutant is as it was.

**Tests.** `mutants/run.sh import-check-ignores-the-log`.

**A second one.** `import-check-ignores-a-lock` survived `TestRestoredMembersEndNoCheckWhileTheWitnessesHaveLockedAnImport` in the same way. That test now also wants the first import's check still open.
