# P981: a batch lost a named member once another batch had been planned

**Status.** Fixed.

Case: later-plan-unnames-a-committee

**Found by.** A tester. No release has it: the fix of [P907](P907.md) brought it.

**How it showed.** A delegated batch failed while a member from `--committee` was down. After a second batch, its repeat with the guardian seated another.

**Cause.** The command asked the stored plan whether the members were named. That was another batch's, or gone.

**Fix.** The members of a key that the stored plan lacks count as named.

**Cost.** Such a batch waits for a silent member even if nobody named it, until `pool bar`, as in [P911](P911.md).

**Test.** `TestANamedMemberStaysAfterALaterPlan`.
