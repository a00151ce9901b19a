# M180: In a half-upgraded pool, one restart on the earlier release beside one faulty member stops a committee

**Status.** Open, and listed under the [known issues](../../docs/limits.md#known-issues). It breaks P4, P9 and P84 of [the promises](../evidence/promises.md).

**What happens.** The earlier release is cleared after a start by 2f + 1 witnesses, or by 2f + 1 fellows that report a plan. An upgraded witness does not answer it.
So once over f witnesses have upgraded, only the fellows are left. In a committee of four with one dead or lying member there are two, and the committee stops.
The dead member's return on the earlier release does not end that, since it is a start too. Upgrading one of the two does.

[The eleventh check](../evidence/eleventh-check.md) has the runs.

**Why it is not fixed.** An upgraded witness would have to vouch for the old log to a program that cannot see the chain. If that witness is restored, or its node lags, it would clear a former member after a move.
It could answer only while its own fresh view shows an empty lane. That rule was not searched.

**Tests.** Marked as expected to fail: `TestScriptAPoolBearsARestartBesideADeadMemberBeforeItMigrates` (`e2e`), which `make migration` runs.
