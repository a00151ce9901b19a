# S126: with any operator down, a second import's history had no proof, and restored members signed under it

**Status.** Fixed. It was a way round the fix of [S125](S125.md).

**Found by** a tester who attacked that fix, with real processes.

**How it showed.** As in S125, but an operator that was neither member nor witness was down at both imports. The second import succeeded, with a history up to epoch 1057. The restored members voted in epoch 1029, in 3 of 3 runs.

**Cause.** A pool logged its first proof only once every operator had said that it could read one. Members whose check has ended heed no watermark without a proof, since a thief of the hot key can log those.

**Fix.** An import that is given history which an earlier import of its key lacks is proved as soon as 2f + 1 witnesses and 2f + 1 of the key's members say that they read proofs (`mustProve` in `coordinator/fullerproof.go`).
So neither a silent operator nor f liars keep the proof out. What members do with a proof is unchanged.

**Cost.** Such an import, in a pool that is half upgraded, shuts each operator of v0.1.0 out of the log until it upgrades. `pool status` names those that answer (`log_unreadable`). No format changes.
Another key with over f such members cannot be reshared, stopped or imported again until they do.

**Limits.** There is no proof while over f witnesses, or over f of the key's members, run v0.1.0. The import then fails: see [S128](S128.md).
`FULLER_WAITS_FOR_ALL` of `imports.pml` finds the bug. That model has no pool that is half upgraded.

**Attacked**, with real processes. The first fix had caused a worse bug. With three witnesses just upgraded and the fourth on v0.1.0, no entry with a proof can be decided, since the three need the fourth's vote.
So a second import logged nothing and reached no member, and the key voted in epoch 1010, under a history up to 1030.
Now the proof comes with the watermark only if every witness says that it reads proofs (`provesAtOnce`). Otherwise it follows in an entry of its own, after the members have the certificate.
In such a pool the command waits for that entry, and then fails, but the key is held: `TestAFullerImportReachesItsMembersThoughNoProofCanBeLogged`, which failed first.

**Tests.** `TestAFullerImportIsProvedUnlessItsKeyNeedsAnEarlierBuild`, and a case of `TestMembersThatHadEndedAnEarlierCheckKeepALoggedHistory`, which fails without the fix.
The tests of second imports that have no proof now have two members on an earlier build, or log that watermark as such a build would.

**Attacked** afterwards, with real processes. The tester's case signed nothing after the fix, from backups and from whole disks.

**Attacked** afterwards, with real processes. With real processes, the tester's case signed nothing, but with one witness of four on v0.1.0 the first fix let no entry be decided, and the key voted under the second import's history, in 3 of 3. Since `34ad63bc` the key is held with one and with two of four operators on v0.1.0, though the import fails, and the tester's case still signs nothing (one run each). With a dead witness, one run never reached the proof, since the second import was refused as too late.

**Attacked** afterwards, with real processes. With real processes and one witness of four dead, the second import succeeded at its rerun, its watermark was followed by a second entry, and the restored members signed nothing (1 run). Three members had ended their checks in this run too, so that alone does not explain the earlier run's refusal, which did not recur and is still unexplained.
