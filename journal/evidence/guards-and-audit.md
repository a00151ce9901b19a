# The audit, the guards of a start, and doctor: what was run

These are the fixes S3500 to P3519. Outside testers (models) wrote the cases, on the programs of 271d28d6. Each rerun was one run, on three cores of a busy machine.

## Cases that were run again

Each passed with and without its control.

| Subject | Cases |
|---|---|
| Starts and migrations | changed-spec-starts-without-a-definition, migration-ignores-older-votes, restored-folder-is-called-unmigrated |
| Disks and backups | vault-is-copied-under-its-mount, helm-restores-a-cut-upload, restore-advises-serving-a-stopped-pool |
| Load and time | probes-starve-a-fellow, clock-behind-signs-late |
| Doctor, reload and restart | eleven cases: see [L3511](../bugs/L3511.md), [W3512](../bugs/W3512.md) and [P3513](../bugs/P3513.md) |
| Vouches and TPMs | three of [power-and-tpms](cases/power-and-tpms/leads.md) |

Two more passed, and their controls were not run: eth-docker-advice-gives-own-fees-away and old-service-accepts-jobs-and-fails-them.

The audit caught each of the five bugs that are planted in Izar's rules in 10 runs of 10, and passed the same plays without them in 10 of 10.

A fleet of v0.4.0 upgraded one by one, with a resharing by each release's pool program: 830 of 830 attestations and 52 of 52 blocks landed, in one run.

## What was not shown

- Seen to fail without their fix: the two tests of the vouch, the test of late submissions, the five planted plays, and the test of doctor's routes. The other new tests were written after their fixes.
- [X3507](../bugs/X3507.md) has no test. Of P3513, the crash after a refused upgrade has only its rerun.
- The guard of [S3514](../bugs/S3514.md) went into no model, and `pool vouch` lacks it. Its first form refused an operator that had left every key, which a test of released folders showed.

## Tests that changed

A second reader (a model that did not write them) read each diff.

| Test | Change | The reader's verdict |
|---|---|---|
| Three cases of the audit with a forged submission | They also want `WrongSignature` | stricter |
| The audit's rule for late submissions | It excuses as much as the receiver itself stood still | a real allowance, accepted: on a starved machine a late sender can hide in it |
| The audit's rule for leaves | Beside other programs, a partial passes under either release's rule | a real allowance, accepted |
| `chainspec_test.go` | A lost definition now refuses a changed spec | stricter |
| `cutcopy_test.go` | A cut copy is refused, and then restored with `--salvage` | stricter |
| `rehearsal_test.go` | A fork that only the fallback dates is a failure | stricter |
| `stamps_test.go` | It also asserts that a failed TPM is stuck | stricter |
| The mutants `migrate-ignores-votes` and `restart-stops-an-unmigrated-pool` | They follow their moved lines | the same |
| `mark_test.go` | v0.4.0's folder is closed to earlier releases from its first opening | as strict |
