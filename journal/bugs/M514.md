# M514: after the migration, restarts beside members on v0.2.0 stop a committee

**Status.** Open.

Case: restart-beside-old-members, one-restart-beside-dead-and-old

**Found by** an outside tester.

**How it showed.** Two upgraded members restarted beside two old ones, and nothing attested for 15 epochs.

**The cause.** An old member's plan stands for its view only until the lane opens.

**The fix.** Dropping that condition cured both cases in a trial. It loosens a rule of safety, so it waits until `model/chainlog` has members that stay old.

**The cost.** None yet.

**Tests.** `TestAfterTheMigrationAnOldMembersPlanStandsForItsView`.
