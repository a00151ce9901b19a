# No command brought an imported key back, if lost shares and a dead member together left too few

**Status.** Fixed. **Found by** a sweep of drawn histories on new seeds, in 3,005,265. That seed showed it in about two runs of three.

**How it showed.** Two members of seven had lost their first shares in a restore, and a third was dead. Four shares can neither sign nor be reshared.
The owner had the whole key, but each `pool import` failed with "too few of its members have confirmed that they hold a share", also with `--without` for the dead member. Nothing was slashable.

**Cause.** An import dealt again only if over f members said that they had no share. A dead member says nothing.

**Fix.** Up to f silent members count too, if the staker names them with `--without`. The error now says so. No rule of the members has changed: this is the dealing that over f lost shares have always had.

**Cost.** If a member that was named so does sign, the import stops the key for the three epochs of a check.

**Limits.** The status does not ask for that import, since it cannot know that the member is dead.

**Tests.** `TestAnImportDealsAgainIfALostShareAndADeadMemberLeaveTooFew` failed first. `TestSeedsThatOnceEndedStopped` has the history. Nothing was run with real processes.
