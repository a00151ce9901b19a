# The audit, by every generation and policy

**2027-01-05 · commit 88d960d · holds**

**Result:** The audit judges each duty by the members of its epoch, and each block and registration by the policy of its epoch. With real processes, a fee recipient changed twice, and 2,040 of 2,040 duties landed.

**Problem.** The audit knew a validator's first and last generation, and its first fee recipient. So it failed every run with two resharings or a new policy, and tests had to switch that rule off.
Before the change, a record with a clean change of recipient printed "broke [Wrong block], want []".

- **Generations.** A pool's store keeps only three. So the devnet reads the pool's cluster file after each command, and its store at the end. A run on several machines has only the store.
- **Policies** come from the pool's log, into `policies.jsonl`.
- **A registration is judged by its timestamp**, since a builder obeys the latest. Each policy that holds for a whole epoch owes one.

| Run, with real processes and keys from a DKG | Result |
|---|---|
| `TestAFeeRecipientChangesTwiceAndNoDutyIsLost`: 200 validators, 8 operators, slots of 2 s, a block in each, half of them a builder's | The audit passed. 2,040 of 2,040 duties and 600 of 600 registrations landed. Both kinds of block paid each of the three recipients |
| `TestTheAuditJudgesEveryGeneration`: four refreshes of 12 validators | The audit passed, with all 48 later generations in the record |

`TestEachPolicyHoldsFromItsEpoch` plants five faults in a record, such as the old recipient paid one slot too long, and the audit finds each.
