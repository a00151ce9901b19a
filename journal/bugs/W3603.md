# W3603: `pool waves` forgot the members that still signed

**Status.** Fixed.

**Found by** an outside tester (a model). Case: waves-forget-the-members-that-still-sign.

**How it showed.** After `pool move`, one wave held all four former members, which signed for another epoch.

**Cause.** The waves went by the log's newest generation and by open mandates. The log does not show a handover.

**Fix.** `Validator.CommitteesFrom` lists the outgoing, newest and ordered committees, and the members say how far each handover has come. A stopped key's members count until they have erased their shares.

**Cost.** `pool waves` asks the members of each reshared or stopped validator, as `pool status` does. During a move there can be more waves.

**Tests.** `TestWhoeverIsToldThatItMayStopCostsNoDuty`, `TestANewcomerTakesItsLeaversPlaceInTheWaves`.
