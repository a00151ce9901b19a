# W548: after a migration, the status says that healthy members on v0.2.0 do not answer

**Status.** Fixed.

Case: migration-silences-old-members

**Found by** an outside tester.

**How it showed.** Three members still ran v0.2.0, and every duty landed. `pool status` exited 1 with "These operators do not answer" and "1 of 4 members ready". v0.3.0 shows 4 of 4, and asks for the upgrade.

**Cause.** Since the fix of [X534](X534.md), a migration makes a new hot key. v0.2.0 never learns of it, and refuses the link.

**Fix.** In a pool with an old log, `Caller.Call` tries the reader's key after a refusal, and keeps that connection only if the operator runs v0.2.0. So the status, the page and every command see such an operator as they did with v0.3.0. The planner's own second call is gone.

**Cost.** In such a pool, an operator that refuses a call is dialled twice. One that times out is not.

**Test.** `TestTheStatusOfAMigratedPoolAsksAnOldMemberToUpgrade`, with a stand-in for v0.2.0. `TestScriptAPoolOfTheSecondReleaseMigratesThroughKills` checks the status beside the real one.
