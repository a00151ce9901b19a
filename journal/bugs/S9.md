# S9: A key whose import a takeover had dropped got a second committee

**Status.** Fixed. What this fix had left is [S27](S27.md), which has replaced the rule that is described below.

**Found by** the independent reviews and fault tests of `c99aaf23`.

**How it showed.** A takeover dropped an import, and the admission of one of its members. `pool import` then gave the key to other members, and the chain slashed it.

**Cause.** Commands refused only while a dropped sharing could come back at once. They also looked only when they began, and drafted again after a takeover that came meanwhile.

**Fix.** A key is held while a dropped sharing has its next list of members, whether or not that can come back. Every draft that gives seats checks this. See [the gate](../decisions/takeover-gate.md).

**Cost.** A held key cannot be moved or imported until its sharing is back, which may take the pool's delay. A command that would move it with others orders nothing. In a pool that has had a takeover, each such draft asks the operators for dropped entries once more.

**Tests.** `TestAKeyWhoseImportWasDroppedGetsNoSecondCommittee`, `TestNoKeyIsImportedAgainWhileItsImportCannotComeBackYet`, `TestAKeyThatCannotComeBackYetHoldsUpNoOtherKey`, `TestATakeoverInTheMiddleOfAnImportLetsNoSecondCommitteeIn`.
`TestHistoriesOfTakeovers` draws such takeovers, and excuses no second committee. At c99aaf23 it fails on 4 of its first 40 seeds.

**Attacked.** Broken, and fixed again. The witnesses were the key's members and out of reach, and the folder was old. After a takeover the key got a second committee.
The gate now refuses any new import until 2f+1 of the witnesses from before each takeover have shown their dropped entries, or are retired: one honest voter is then among them.
That costs imports after a takeover for lost witnesses, until `pool replace` has retired those. This rule is not in the model.
Tests: `TestNoKeyIsImportedWhileTheWitnessesFromBeforeATakeoverAreSilent`, `TestAfterTheLossOfTheWitnessesOnlyRiskedKeysAreImported`.
What remains: the guardian retires witnesses that still run out of reach, and then imports their key again. A command sees just the same if they are dead and never had the key, so only never importing again would stop that.
The rule also misses witnesses that only unseen entries have named. The general histories, which lose folders and disks, still excuse a second import after a dropped one.
[A second reader](../evidence/key-life-second-review.md) got a second import past the third rule in two ways ([S24](S24.md)), and a second handover past the test for made-up entries ([S23](S23.md)).
