# J1: The lab could not judge a resharing beside aggregation or Gloas

**Status.** Fixed.

**Found by** the independent reviews and fault tests of `c99aaf23`.

**How it showed.** Such a run panicked, or said that a promise broke. The lab also reported a false overlap when a generation was dealt again,
a false unsafe release beside a key with no index yet, and a false miss when `fulu_epoch` equalled `gloas_epoch`. Breaks P62 of [the promises](../evidence/promises.md).

**Cause and fix.**

| Cause | Fix |
|---|---|
| `writeSelections` signed with the first generation's shares, which a resharing erases | It takes any sharing of which a threshold is left, and leaves out validators that joined during the run |
| The record had the offers of a validator's first members only | It has every operator's |
| A second dealing of a generation counted as a new generation, from its own watermark | `heirs.jsonl` numbers the generations. Dealings of one generation to the same members share its epochs. Any other share there is still an overlap |
| `lookAtStore` filed a key with no index under validator 0 | It leaves that key out |
| Electra names no proposers ahead, so nobody can prepare for a first Gloas block that follows it | The audit asks for no preferences, auths or earnings in that one slot |

**Cost.** Under Gloas, `offers.jsonl` has a line for each operator and proposal, where it had one for each member.
A run in which no threshold of some validator's shares is left at the end still cannot be judged beside aggregation: the lab says so.

**Tests.** `TestARunWithAggregationIsJudgedAfterAReplacement`, `TestARunUnderGloasIsJudgedAfterAReplacement` and `TestARunIsJudgedAfterAGenerationWasDealtAgain` (`internal/lab/virtual`);
`TestAGenerationThatWasDealtAgain` (`internal/lab/audit`); `TestAKeyWithNoIndexIsNotTakenForValidatorZero` (`internal/lab/devnet`).

**Attacked.** The first fix refused a scenario whose `gloas_epoch` equals its `fulu_epoch`. Such a scenario was valid before, and could pass, so it is accepted again, and the audit excuses only its first slot under Gloas
(`TestARunThatGoesFromElectraToGloasIsJudged`). [The other changes were checked](../evidence/changed-tests.md#since-c99aaf23).
