# Committees that mend themselves

**2027-01-05 · commit de5b9ee · holds**

**Result:** Under a standing rule, `pool serve --mend` replaced a dead operator in 357 committees with no guardian, beside two liars that accused everybody. With a third of the pool down it replaced nobody.
The rule fills at most f seats of a committee, so it never gathers a threshold. The price: a spare that is in league with f liars makes over f. [safety.md](../../docs/safety.md#what-auto-replace-gives-up) lists all that a rule gives up.

**Problem.** Every replacement took the guardian, which is meant to stay offline. In a pool of 600 operators somebody is always dead, and each of its committees is then one failure from stopping.
To automate that puts the hot key online, and lets it choose members. Until now a thief of that key could choose none.

The rules are in the comment of `internal/keys/poollog`. The choices below were made by argument, and only the chosen design was built. [The runs](../evidence/standing-rule.md) have the figures.

## Who says that a member is dead

| Option | What is wrong with it |
|---|---|
| The service, by its own calls | A thief of the hot key is the service |
| The witnesses | Most of them share no committee with the leaver, and so have no link to it |
| Each dealer, as it deals | No share leaves. But the hot key can log any digest for an open move, and the first one fixes the list for good. The guardian would then have to deal to a list that lacks an honest member |
| **A threshold of the members signs an accusation, which is in the entry. Each judges again as it deals** | An entry is larger: 48 seats, where a mandate has 256 |

**Wrong guess: the dealers' judgement is enough.** That was the plan, until the third row was thought through.

**A threshold accuses, and not f + 1.** With f + 1, the liars need only one honest member that has lost a link. A threshold costs nothing, since as many must deal.

**An accusation is for one move.** One signature for all of a leaver's seats would be smaller in a small pool, and no smaller among 600 operators, where committees hardly overlap.
It would also let the hot key open a move for a key that its members do not hold yet, such as an unfinished import.

**A member counts its looks, and reads no clock.** A time of death that is compared with a clock fails when the clock steps, when the machine sleeps, and after a restore.
The count is not saved. So a member that restarts more often than the rule's time never accuses, which is the safe side.

## What bounds a thief

**At most f seats of a committee are the rule's.** A rate alone only slows a thief down: members do die, and each could be replaced by a spare of the thief's, until three of four are.
The count goes by the last mandate that named the members. Signing the rule again does not reset it, because that mandate shows the guardian no committee.
The cost is that a committee of four mends one seat, as often as need be, and then needs a person for a second.

**The thief may choose among the spares.** The log could choose by a hash. But it must then let the service pass over a spare that is dead or full, and cannot check either claim.
A bad spare would also get its part of the seats by the hash. So the documents say to name only spares that are fit for any committee.

**An outage is several operators, and over a fifth.** A member sees only its fellows. If a third is down and it has 30 fellows, it sees a third or more only about half of the time, and over a fifth nine times in ten.
The same guard stops a member that is cut off itself. An outage sets all counts to zero, or the last operators to come back would be replaced as the outage ends.

**The rule retires nobody, and names no witness.** Both change who can take over a log. The status asks a person to do that.

**A mending is outside the chain of mandates.** Otherwise the hot key could make each draft of an offline guardian stale.

## What failed

- **Liars got honest names into the status.** The report believed f + 1 members of any one committee. In the first run with real processes, two liars sat together in some committees of four, and the status called 20 honest operators cheats.
  Nobody was replaced for that. The report now needs most of an operator's committees, or a threshold of one.
- **A retry saved one more proof against the same cheat**, each time. A command runs once, and a mender for ever.
- **A spare that refused to deal, as a member of one committee, was passed over in all others.** That opened moves again for nothing.
- **Found by reading:** while a member was dead, the hot key could append mendings without end. And a bar on a spare left its open move as it was.
- **Only 8 of the first 120 drawn histories had a mending.** Their victim was any operator, and often had no seat.

## Not done

The Spin models do not have the rule. A member that is linked and does badly is not replaced. Nor is one that only the pool has caught cheating, since the members cannot check that proof.
