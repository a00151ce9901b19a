# M514: after the migration, restarts beside members on v0.2.0 stopped a committee

**Status.** Fixed.

Case: restart-beside-old-members, one-restart-beside-dead-and-old

**Found by** an outside tester.

**How it showed.** Two upgraded members restarted beside two old ones, and nothing attested for 15 epochs.

**The cause.** An old member's plan stood for its view only until the lane opened.

**The fix.** It now always does. The member's own view must still show no switch. `model/chainlog` has members that stay old: it holds for one beside a liar, and for two with no liar.

**The cost.** A member on v0.2.0 counts towards the 2f + 1 that must lie or be deceived for a slashing, as the promise already said.

**Tests.** `TestAfterTheMigrationAnOldMembersPlanStandsForItsView`, and the mutant `view-old-release-is-anybody`.
