# M78: a command of v0.1.0 changes nothing while only some witnesses are upgraded

**Status.** Open, and listed under the README's [known issues](../../README.md#known-issues). It is what the fix of [M48](M48.md) has left.

**How it showed.** In [the seventh check](../evidence/seventh-check.md), four witnesses were upgraded from `c99aaf23` one by one, and the pool's command last. With two and with three upgraded, an import and a refresh were refused.
The witnesses' refusal names `pool gone`, which that command lacks, and does not say to upgrade it. With one or four upgraded, or with the new command, all went through. Breaks P34 of [the promises](../evidence/promises.md).

**Cause.** It is the command that shows the upgraded witnesses the others' prepares, and v0.1.0 has no such step.

**Lead.** A witness could fetch those prepares itself, and its refusal could tell an earlier command to upgrade. Neither was tried.

**Tests.** `TestAnEarlierCommandRefreshesWhileHalfOfTheWitnessesAreUpgraded` is marked as expected to fail. Its command is this release's, with that step cut off.
