# M12: f liars use up the rounds

**Status.** Open. Found at `c99aaf23`, and listed under the README's [known issues](../../README.md#known-issues).

**How it showed.** f liars use up the rounds. Stalling leaders in a row lose up to a tenth of the blocks in committees of 7 to 13. One liar with two offers loses a Gloas block. Two liars of 7 lose an empty slot's votes. Breaks P4 of [the promises](../evidence/promises.md).

**Cause.** `proposaltimer.go` caps only the wait for the bulk; `unvotedExpiry`; `budget.share` counts rounds by number.
`TestTheBriefsShareOfDutiesLands/stalling-leaders` passes by chance, about one run in six. The scenarios of seven and of ten lost 4 to 6 blocks in eight runs, so they too could pass one day.
Those three are marked with `known.BugByChance`. The engine's two tests say when the bug is gone.

**Lead.** One rule for all timers, by which an honest round and its partials always still fit.

**Tests.** Marked as expected to fail: `TestFoundScenariosPassTheAudit/stalling-leaders-of-seven` (`internal/lab/virtual`), `TestFoundScenariosPassTheAudit/stalling-leaders-of-ten` (`internal/lab/virtual`), `TestTheBriefsShareOfDutiesLands/stalling-leaders` (`internal/lab/virtual`), `TestALiarThatTellsTwoOffersCannotLoseAGloasBlock` (`internal/core/engine`), `TestTwoLiarsCannotUseUpASlotAfterAnHonestLeaderWasPassedOver` (`internal/core/engine`).
