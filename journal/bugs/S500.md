# S500: members that were cut off during the migration signed with halted keys

**Status.** Fixed.

Case: halted-key-signs-after-outage

**Found by** an outside tester.

**How it showed.** The owner ran the halted keys in another pool. The members reached their beacon node four epochs before their execution node, and 7 or 8 of 8 keys were slashed.

**The cause.** A halt binds a member only once it is read, and a start check that had passed never lapsed.

**The fix.** Until a member has seen the opening, a key with no vote for two epochs needs a reading of the lane from this epoch or the last. See [the decision](../decisions/before-the-migration.md).

**The cost.** In an unmigrated pool, a committee that misses two epochs resumes only with its execution nodes. Members that go on voting and cannot read the lane still miss the halt, but a doppelganger check sees their votes.

**Tests.** `TestBeforeTheMigrationAPassLapsesWithNoVoteAndNoReading`, the model's control `passNeverLapses`, and the mutant `pass-outlasts-an-outage`.
