# J1: The lab could not judge a resharing beside aggregation or Gloas

**Status.** Fixed.

**How it showed.** Such a run panicked, or said that a promise broke. The lab also reported a false overlap when a generation was dealt again,
a false unsafe release beside a key with no index yet, and a false miss when `fulu_epoch` equalled `gloas_epoch`. Breaks P62 of [the promises](../evidence/promises.md).

**Cause and fix.**

| Cause | Fix |
|---|---|
| `writeSelections` signed with the first generation's shares, which a resharing erases | It takes any sharing of which a threshold is left, and leaves out validators that joined during the run |
| The record had the offers of a validator's first members only | It has every operator's |
| A second dealing of a generation counted as a new generation, from its own watermark | `heirs.jsonl` numbers the generations. Dealings of one generation to the same members share its epochs. Any other share there is still an overlap |
| `lookAtStore` filed a key with no index under validator 0 | It leaves that key out |
| Electra names no proposers ahead, so nobody can prepare for a first Gloas block that follows it | The lab refuses such a scenario. No real network can go that way |

**Cost.** Under Gloas, `offers.jsonl` has a line for each operator and proposal, where it had one for each member.
A run in which no threshold of some validator's shares is left at the end still cannot be judged beside aggregation: the lab says so.

**Tests.** `TestARunWithAggregationIsJudgedAfterAReplacement`, `TestARunUnderGloasIsJudgedAfterAReplacement` and `TestARunIsJudgedAfterAGenerationWasDealtAgain` (`internal/lab/virtual`);
`TestAGenerationThatWasDealtAgain` (`internal/lab/audit`); `TestAKeyWithNoIndexIsNotTakenForValidatorZero` (`internal/lab/devnet`); a case of the scenario parser's test.
