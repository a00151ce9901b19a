# S544: members that cannot read the opening sign on with a halted key

**Status.** Fixed for upgraded members. Holders that stay on v0.2.0 have the cause of [S545](S545.md), which is open.

Case: halted-key-old-members

**Found by** an outside tester for v0.2.0, and the drawn upgrades for the rest.

**How it showed.** In drawn upgrades, a committee lost its execution nodes, and the migration then halted its key or left its move out. It voted in every epoch until a node came back.

**Cause.** Only the opening has the halt. A member must read the lane again only once its key has lain idle, and v0.2.0 never reads it.

**Fix.** Until a member has read the opening, it plans under a lease of two epochs. That runs from a reading of the lane which shows no opening that concerns it: its own, or one by each of f + 1 witnesses.
An opening passes an idle key only once each lease has ended. The model (`model/chainlog/leases.go`, since deleted) has a control for each part.

An opening that a member sees and cannot fold ends its lease too: [S1300](S1300.md).

| Option | Verdict |
|---|---|
| `pool migrate` doubts a key that votes while its logged members await their start check | It misses holders that are down at that moment, and the halt that follows stops no holder |
| Each plan needs a fresh reading of the member's own | Safe, but one node's outage then costs a seat |
| Peers pass the opening on | Restored witnesses refuse the calls of operators that their log lacks, as in seed 1471 |
| The pool announces the opening to 2f + 1 witnesses, who then need no node | The first fix, now deleted. The pool cannot announce it to witnesses of another branch, and those renewed each other's leases for ever |
| The same, but only for members whose log has never had other witnesses | Witnesses that have missed a takeover have just such a log |
| **Only a witness that reads the lane gives its word** | Chosen. It assumes nothing of the witnesses' disks, or of which release's command migrates |

We had first refused the last option for its price, and so left a slashing open for the sake of pools that lack what the upgrade's steps ask for.

A member with no definition of the pool gets no lease: [S1513](S1513.md).

**Cost.** In an unmigrated pool, a member stops within two epochs if neither it nor f + 1 witnesses on this release can read the lane. So the outage of one node that all share stops such a pool, where v0.3.0 signed on, and [M422](M422.md) now also stops members that upgrade one by one.
With no node, a halt of one of its keys stops a member's other keys of that pool too. Some former or named guardians can stop an unmigrated pool: [S1300](S1300.md). There are three optional fields.

**Tests.** `TestAHaltThatTheMembersCannotReadStopsTheirKey`, `otherwitnesses_test.go`, the two `lease_test.go`, and the mutants `lease-*`. The [drawn upgrades](../evidence/drawn-upgrades.md) change the witnesses, and excuse no such case.

**Since [the retirement](../decisions/retiring-the-old-programs.md).** There is no lease. A share of the old log signs only once its own member has read the final opening. Members on v0.3.1 keep the rules of that release.
