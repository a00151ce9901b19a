# S544: members that cannot read the opening sign on with a halted key

**Status.** Open, and listed under the [known issues](../../docs/limits.md#known-issues).

Case: halted-key-old-members

**Found by** an outside tester for v0.2.0, and the drawn upgrades for the rest.

**How it showed.** In drawn upgrades, a committee lost its execution nodes, and the migration then halted its key or left its move out. It voted in every epoch until a node came back.

**Cause.** Only the opening has the halt. A member must read the lane again only once its key has lain idle, and v0.2.0 never reads it.

**Fix.** None. The command says that the key may still sign ([W531](W531.md)). v0.2.0 cannot be changed. An upgraded member cannot tell this from any other outage of its node, so the only rule would stop every unmigrated committee whose execution nodes are down. We did not try that.

Left to try: where the log has lost a move and nobody shows it, the opening is what lets the restored members sign again. `pool migrate` could doubt each key that votes on the chain while its logged members have not passed their start check.

**Cost.** None.

**Test.** Marked as expected to fail: `TestAHaltThatTheMembersCannotReadStopsTheirKey`. `make upgrade-histories` counts these cases.
