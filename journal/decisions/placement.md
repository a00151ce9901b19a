# Placing a pool's validators

**2027-01-04 · commit 375cba2 · holds**

**Result:** The pool fills each committee from the least loaded operators, and then moves seats off those over capacity. Of three methods, only this one placed all 40,000 validators when capacities fit exactly, and it took 0.1 s.

**Problem.** Put 40,000 validators on committees of 4 and 7 from 600 operators: within each one's capacity, evenly, and with at most f members sharing any label, such as a provider or a region.
With three labels, finding even one committee of 4 is a three-dimensional matching, so no method is both quick and complete.

**Three methods**, all in 707a130 (`compare_test.go`). Each fills one committee at a time from a list of operators, and backs up when the labels leave no way on.

1. *Random:* the list is shuffled.
2. *Least loaded:* the list is in order of seats, with equals in random order, or the same few would always sit together.
3. *Least loaded, then moves:* as 2, but a full operator is taken when no other will do. Each seat over an operator's capacity then goes to an operator with room by the shortest chain
   of swaps that the labels allow, as in a matching.

One in five validators has a committee of 7. There are 12 providers and 8 regions. Three seeds each:

| Operators | Method | Validators placed | Fewest to most seats | Time |
|---|---|---|---|---|
| room to spare | random | all | 240–384 | 0.2–0.3 s |
| | least loaded | all | 306–307 | 0.1–0.2 s |
| | **with moves** | all | 306–307 | 0.1 s |
| half at one provider | random | all | 110–540 | 0.3 s |
| | least loaded | all | 160–454 | 0.2–0.3 s |
| | **with moves** | all | 160–454 | 0.2 s |
| capacities from 39 to 1,360 that fit exactly | random | 39,829–39,874 | | 0.2 s |
| | least loaded | 39,924–39,974 | | 0.1 s |
| | **with moves** | all | | 0.1 s |

**Choice: with moves.** The other two strand the last free seats with a few operators, and would tell a pool that a possible plan is impossible. Counting finds most
requests that really are impossible beforehand, and names the label or the capacity that is short. A request that passes this count can still be refused wrongly, but no plan that is returned breaks a rule.

**What an even load costs.** We expected an even load to help against correlated failures too. It does not: the worst two labels failing together stop 10,716–11,441
validators, against 10,076–10,659 at random, since random placement gives fewer seats to operators with a common label. Either way it is a quarter of the pool. The rule
protects against one provider or region, not two, which is why a plan prints the worst pair as well.

**A missing label** puts an operator in no group. Counting all who lack the label as one group would be safer, but then one operator record with a label of its own would make every plan
impossible. The plan says how many operators lack each label. Labels are the operators' own word, until [the pool corrects them](placement-by-the-pool.md).
