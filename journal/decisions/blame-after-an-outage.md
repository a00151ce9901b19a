# The pages blame only those who have failed

**2027-01-10 · holds**

**Result:** Six wrong answers, seen in a browser or in a trial at `3fefb753`, each have a test that failed before its fix: `lab/virtual/blame_test.go` and `e2e/pagewords_test.go`. No rule of signing changed, so none costs a duty.

| Seen | Cause | Now |
|---|---|---|
| After two of five operators came back, the other three showed "no agreement" for 19 to 24 s of a 32 s epoch | A committee's run of misses lasted until its next attestation. It was hidden only while the links were down | The run ends when a member that was away for its last miss has a link again, or says again that it is sound |
| The same test, with two beacon nodes down, showed a healthy member as absent | Two members that got their duties at the slot's end heard only each other | An attestation that we begin in its last quarter judges nobody |
| "Blocks missed 2", where the report had 8 | The engine reports only duties that it heard of in time | A list that comes late is judged by the chain too. The slots of one that never comes are counted, and shown |
| "All is well" with a slashed validator, and an exited one listed as stopped | The statuses went only to the log | The warning `slashed`, which pages. Neither kind counts as at risk |
| "3 of 6 cannot sign" with three of five dead, and a mere warning with four | A committee with one living member has too few witnesses | More than f of any one committee show that an operator is down, for all its seats |
| An import that the chain did not know made the pool critical, and its four members failing | Its check cannot end, and counted as their fault | Such a key is `new` until it is active, with a finding of its own. A check counts against no operator |

## What was not chosen

- **Not to count a miss while a member is away.** With one member dead for good, two others that do not hear each other would then never be shown.
- **To believe the last living member.** One liar and a pool with a bad network could then make any validator look stopped, which a test forbids. So with four of five dead the state stays `unknown`. The finding is critical if more than f members answer neither the pool nor any member that does.

The pool's page shows the first fix only for operators that have upgraded, since the run of misses is their own word. An operator asks for its validators' statuses every 32 slots, so the pool sees a slashing first.
