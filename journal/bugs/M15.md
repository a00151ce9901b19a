# M15: A reshuffle, or a source that rises in mid-epoch, costs the rest of the epoch

**Status.** Open. Found at `c99aaf23`, and listed under the README's [known issues](../../README.md#known-issues).

**How it showed.** A reshuffle, or a source that rises in mid-epoch, costs the rest of the epoch. Breaks P4 of [the promises](../evidence/promises.md).

**Cause.** A member keeps to the one plan that it wrote for the epoch: one slot and one source for each validator. That is what makes an old disk safe.

**Lead.** No safe rule lands 99% here: [the search of recovery's rules](../evidence/recovery-rules.md#what-no-rule-can-cure) has the argument.
`move-later`, by which a plan that was never used moves to a later slot, is safe in that search, and should win back about half of a reshuffle's loss. It was not built.

**Tests.** Marked as expected to fail: `TestTheBriefsShareOfDutiesLands/reshuffle-early` (`internal/lab/virtual`), `TestASourceThatRisesInMidEpochCostsFewAttestations` (`internal/lab/virtual`). No safe rule lands 99% here: [the search of recovery's rules](../evidence/recovery-rules.md) has the argument.
