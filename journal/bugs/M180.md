# M180: In a half-upgraded pool, one restart on the earlier release beside one faulty member stops a committee

**Status.** Closed by [the retirement](../decisions/retiring-the-old-programs.md), and not cured: no member does duties beside v0.2.0 any more, and no witness passes one. That downtime is now the rule. The rest of this file is from before that.

**What happens.** The earlier release is cleared after a start by 2f + 1 witnesses, or by 2f + 1 fellows that report a plan. An upgraded witness does not answer it.
So once over f witnesses have upgraded, only the fellows are left. In a committee of four with one dead or lying member there are two, and the committee stops.
The dead member's return on the earlier release does not end that, since it is a start too. Upgrading one of the two does.

[The eleventh check](../evidence/eleventh-check.md) has the runs.

**Fix.** An upgraded witness answers the pool's operators while it can rule out a hidden move. It has read the lane in this epoch or the last, no opening is there, it has heard 2f + 1 witnesses since its start, and its disk shows its own keys in recent use. Since [S1302](S1302.md) it must also hear all other operators but one.
The model (`model/chainlog/standings.go`, since deleted) slashes without the reading, and without the recent use.

**What is left.** A witness with no key in use cannot show that its disk is no old image. Its word would let restored witnesses pass restored members, which is [S503](S503.md): the control `standsIdle`.

**An attempt that failed.** We let a witness with no seat give its word. The marked test then passed. But in `TestRestoredWitnessesWithNoSeatPassNoOldMember`, where all have the same disks, it stood for a log that lacks a move. So we took that out.

**Cost.** None.

**Tests.** `TestScriptAPoolBearsARestartBesideADeadMemberBeforeItMigrates`, with the real v0.2.0, which `make migration` runs. `TestAnUpgradedWitnessPassesOldMembersOnlyWhileNoMoveCanBeHidden`, and three mutants `standing-*`.
Marked as expected to fail: `TestAnUpgradedWitnessWithNoSeatPassesOldMembers` and `TestAnUpgradedWitnessPassesOldMembersWhileOtherOperatorsAreAway`.
