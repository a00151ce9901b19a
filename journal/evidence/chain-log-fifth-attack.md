# The fifth attack on the chain's log: the lineage in an opening

A model that did not write the rule of [S170](../bugs/S170.md) and [M160](../bugs/M160.md) attacked it for a few minutes, at dccd8649.
Each trial ran the real fold on logs in memory, with the helpers of `internal/keys/poollog/lineage_test.go`. None ran an operator, and none is kept as a test.

## Found

Neither is fixed. Both are now among [the migration's limits](../../docs/pool.md#migrate-an-old-pool).

**A log that forks with no takeover can take a second opening.** A pool changes its guardian from A to B, and migrates. Then 2f + 1 witnesses come back from before that change, on the earlier release, and decide a change from A to C.
To that copy, the true opening is a former guardian's: its lineage lacks C, and neither log has a takeover. So the copy passes over it, is not `Unexplained`, and takes C's opening. Restored members could then sign as in S170, which was not run.
It takes A's keys, and over f witnesses that have lost entries and vote again. The model lacks the case, since each fork of its `forkedLog` is a takeover.
To see it, land `firstBranch().withGuardian(1).opening()` on the lane of `firstBranch().withGuardian(2)`, and then that branch's own opening.
The case "its other heir's" of `TestAnOpeningThatCountsForNobodyBarsNoMigration` demands just this. Each link has its witnesses' votes, so a reader could mind a foreign link that witnesses it knows have decided. That was not tried.

**A guardian that has handed the pool back can bar the migration alone.** After changes from A to B and back to A, B writes an opening with a made-up end and the first link only.
A is in that lineage, so `hasOurs` holds, and the true opening gets `ErrLaneUsed`. It takes no takeover and no witness. Nothing is slashable.

## Tried, and held

| Trial | Result |
|---|---|
| Each shorter copy of the stored logs `first` (19) and `takeovers` (9) | `Claimant` names the last guardian |
| Each shorter copy (7) of a log with a waiting change of guardian that is dropped, and two that take effect | It stops at the true opening |
| A copy of the true opening, after it | Void, and bars nothing |
| A stranger's opening whose body is missing | `ErrNoBody`: the fold waits, and does not guess. So a migration now needs some source to have each stranger's body |
| A former guardian's made-up end | The whole log passes over it, and a copy in which that guardian is in force stops |

By reading only: an opening has no expiry and names no previous mandate, so a late one still counts. A takeover's endorsement needs a quorum of a whole committee, and no admission changes an operator's identity.
The verdict on an opening depends on the verified log and the lane, and not on the reader's notes, so readers with one log judge it alike.

## Not read

The signing of exits and views beyond `reach` and `headEpoch`; the fetching and keeping of strangers' bodies under a flood; `logcopy`'s rebase; the mutants; a pool of the real c99aaf23 programs with a change of guardian.
