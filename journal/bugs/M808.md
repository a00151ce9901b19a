# M808: the plan put all stake under a refused import

**Status.** Fixed. Found by an outside tester. Case: plan-targets-a-refused-import.

**How it showed.** The only target was a key that its members had found live elsewhere.

**Cause.** The plan knew only the log's halts.

**Fix.** The plan, `create` and `check` ask [the key's standing](../decisions/key-standing.md). A registered key that is barred has the fate `not_signing`.

**Cost.** The commands under `pool izar` and `pool request` ask every member. A validator becomes a target only while three members answer.

**Test.** `TestStakeMovesOnlyTowardsAKeyThatCanSign` and `TestAStandingTakesTheWordOfOverFMembers`.
