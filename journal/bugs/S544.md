# S544: members that cannot read the opening sign on with a halted key

**Status.** Fixed for upgraded members that go by the migration's witnesses. Open for the rest, and listed under the [known issues](../../docs/limits.md#known-issues). Holders that stay on v0.2.0 have the cause of [S545](S545.md), which is open.

Case: halted-key-old-members

**Found by** an outside tester for v0.2.0, and the drawn upgrades for the rest.

**How it showed.** In drawn upgrades, a committee lost its execution nodes, and the migration then halted its key or left its move out. It voted in every epoch until a node came back.

**Cause.** Only the opening has the halt. A member must read the lane again only once its key has lain idle, and v0.2.0 never reads it.

**Fix.** Until a member has read the opening, it plans under a lease of two epochs. Its own reading renews that. So does the word of 2f + 1 witnesses, whom it already asks in each epoch, that they know of no opening which concerns it.
The pool sends an opening only once 2f + 1 witnesses have saved it, and an opening passes an idle key only once each lease has ended. [The model](../../model/chainlog/leases.go) has a control for each part.

Only the last option was built.

| Option | Verdict |
|---|---|
| `pool migrate` doubts a key that votes while its logged members await their start check | It misses holders that are down at that moment, and the halt that follows stops no holder |
| Each plan needs a fresh reading | One shared execution node's outage stops an unmigrated pool |
| Peers pass the opening on | Restored witnesses refuse the calls of operators that their log lacks, as in seed 1471 |
| Only a witness that reads the lane gives its word | Two witnesses that upgrade with no node stop the committee |
| **A lease, and an announcement before the opening** | Chosen. A healthy pool signs through its migration with no execution node at all |

An outside tester then showed that witnesses who get no announcement renew each other's leases, although their nodes show an opening that they cannot fold. Now such an opening ends the lease, if their own guardian has signed it. Any other guardian's must not, or [M162](M162.md) and [X941](X941.md) would stop the pool.

**What is left.** Restored witnesses can end the log before a change of witnesses. The pool knows nothing of the later ones. If those and the holders have no execution node, they see just what they see in a plain outage. Only the second option closes that.

It assumes what the migration does: at most f witnesses lie, lose their files, or run an earlier release. The command of v0.3.0 announces nothing, so the witnesses then need their nodes. A member that no longer serves the pool has no lease, and stops only once its key has lain idle.

**Cost.** In an unmigrated pool, a member stops planning if it has no execution node and also reaches fewer than 2f + 1 witnesses. With no node, a halt of one of its keys stops its other keys of that pool too.
`pool apply` of an opening needs 2f + 1 witnesses. There is one new step, one file at the witnesses, and two optional fields.

**Test.** `TestAHaltThatTheMembersCannotReadStopsTheirKey`, the two `lease_test.go`, and seven mutants `lease-*`. `TestDrawnUpgrades` excuses no such case any more.
`TestLaterWitnessesStopAtAnOpeningThatTheyCannotFold` has the later find. Marked as expected to fail: `TestLaterWitnessesWithNoExecutionNodeStopAtAnOpening`. The drawn upgrades change no witnesses.
