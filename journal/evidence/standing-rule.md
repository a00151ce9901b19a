# The standing rule under faults

**2027-01-05 · commits e851782 and de5b9ee · holds**

**Result:** A dead operator lost its seat in all 337 committees that had at most f faulty members, with no guardian and no missed attestation. Two liars accused everybody meanwhile, and no other member lost a seat.
With a third of the pool down, the log got no mending. [The decision](../decisions/standing-rule.md) has the design. These runs are by its author.

## Real processes

`go test ./e2e -v -run Mending` runs three scenarios, here on machines of 8 cores. Slots take 2 s, and the rule's time is 16 s. The test deletes the guardian's key once the rule is signed.

| Scenario | What happens | Outcome |
|---|---|---|
| `mend-300-seats` | 30 operators, 2,100 validators. Operator 1 dies with 372 seats, and is back for the end. Operators 2 and 3 lie in consensus, cheat in dealings, and accuse every operator | 351 seats moved in the mender's first pass, and 357 by the end. 51,750 of 51,750 eligible duties landed |
| `mend-outage` | 10 of 30 operators are down for four times the rule's time, and come back in two steps. Two liars accuse every operator. The witnesses are drawn anew in each run. In the first, 9 of the 13 stayed up, which is enough to decide | no mending. The status and the page name the outage |
| `mend-cheat` | Operator 1 of 10 stays linked, and sends bad partials | replaced in all of its 66 committees, with no missed attestation |

**Where more than f members were faulty, nothing is promised.** In `mend-300-seats`, 35 of operator 1's committees also had a liar too many. The mender moved 20 of those.
In 15 the liar did not deal, and the seat stayed. In 6 of the 20 the liar dealt and did not hand over, so those validators stopped until operator 1 was back.
The two liars also sat together in some committees of four, and got 13 to 16 validators slashed in each run. The test checks that each of those had both liars as members.

**All three passed again at `de5b9ee`**, after the last fixes. There 352 seats moved in the first pass, and 358 by the end. 51,761 of 51,767 eligible duties landed.
No attestation was missed in a committee with at most f faulty members. 6 validators were again stopped at their limits until operator 1 was back, and [a review](mending-review.md#the-six-missed-duties) traced the 6 misses to those.

**The first run failed.** The status called 20 honest operators cheats, on the word of those few committees. The report was changed, and the test was not.

## Drawn histories

`make rule-histories` adds a rule, a mender, a thief of the hot key, long absences and single broken links to [the pool's histories](pool-histories.md). It checks their three promises, and a fourth about the rule.
Seeds 1,000,001 to 1,004,000 passed at `e851782`, and the next 3,000 at `de5b9ee`. Each case came up in both sweeps. The whole 10,000 were not run.

| In how many of the first 4,000 | |
|---|---|
| a mending is decided | 895 |
| a mended seat gets its sharing | 540 |
| a cheat is among the accusers | 220 |
| a mandate takes the place of the rule's move | 131 |
| the mender closes its moves | 98 |
| a second leaver is mended | 35 |
| a seat gets another spare | 10 |
| the rule ends | 256 |

The thief there uses the pool's own code, on a leaver of its choice. Forged entries are only in the directed tests.

## Planted bugs

`mutants/rule-*` has 30, and a directed test catches each. The histories also catch the one that accuses too early.

## Not run

A pool of 600 operators, Ethereum's own times, several machines, and a flood that cuts a member's links.
