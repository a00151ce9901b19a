# Wake an operator only for what it can mend

**2027-01-05 · commit 6aee700 · holds**

**Result:** An operator's alert rules name only its own faults. Those about other members are in a second file, and the pool has its own. `status --can-stop` says whether an absence would cost a duty.

**Problem.** In a pool of 600, 1% of the operators down paged 30 healthy ones, who could do nothing. Two dead peers were explained as a slow disk or a liar. And "restart when the others are up" was advice that no command could check.

## Whose alert is it

These options were weighed, and not measured.

| Option | |
|---|---|
| Raise the thresholds | A healthy member of a stopped validator is still paged, only later, and a real fault of its own waits too |
| Delete the rules about peers | A company that runs all four machines wants them |
| **Two files** | Chosen. `alerts.yaml` leaves out each miss whose reason is another member. `alerts-committees.yaml` is for whoever runs those members too |

The split opens one gap: an operator whose own firewall is wrong sees only absent peers. So one rule pages if under half of ten or more peers are linked.

## The wrong advice

A duty with no consensus, such as a selection, counts as decided at once. With two peers dead, the tracker so saw "decided, but too few partials", and blamed their disks or their honesty.
It now asks first whether over f members were absent.

## When to stop

`status --can-stop --for 5m` objects to three things: a validator that would stop without us, a proposal within the absence, and an epoch's edge.

- It objects to an edge only if the absence would fit between two edges. A longer absence always spans one, and waiting cannot help.
- It names sync duties, but never objects to them. A sync committee serves for over a day.
- It cannot know that another member is about to stop. Two members that ask at the same moment both hear yes. A lease among the members would cure that, and a liar could then hold the lease for ever.
