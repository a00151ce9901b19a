# C1884: members that knew left-out entries never passed a start check again

**Status.** Fixed. Case: left-out-holders-never-pass-a-start.

**Found by** an outside tester.

**How it showed.** Restored witnesses migrated without an import. `pool import` and `pool create` at its holders then succeeded, and no key attested there without a vouch after each reboot.

**Cause.** A member refused each view whose old log was shorter than the one that its vault knew. Nothing ended that.

**Fix.** A final opening settles the old log, so its view counts, unless an unexplained record may be an earlier opening. It passes the lane's keys, and the old ones that its log has. The models have never relied on the refusal, since an older vault lacks what it goes by.
It still passes no generated key that it lacks. That key's former members may have been restored within two epochs of its move, and only this refusal holds them back.

**Cost.** None. The holders of such a generated key need 2f + 1 plans or a vouch after a reboot, as before.

**Tests.** `TestMigration`, `TestAnOpeningThatLacksOurEntriesPassesOnlyTheKeysThatItsLogHas`, and the mutants `view-of-a-short-opening-is-early` and `view-of-a-short-opening-passes-all`.
