# M818: `serve --stop` dropped the forwarders, and forgot the dependents

**Status.** Fixed. Found by an outside tester. Case: stop-serving-drops-forwarders, can-stop-forgets-dependents-after-leaving.

**How it showed.** A member behind NAT lost its links to other such members. A sole forwarder was told that it could stop.

**Cause.** Both went by the served pools' operators.

**Fix.** A stopped pool's stored directory stays while the vault has a share of it. A forwarder remembers the names of its former candidates.

**Cost.** That pool's log stays in memory.

**Test.** `TestAHiddenMemberKeepsItsForwardersAfterItStopsServing` and `TestTheOnlyForwarderMayNotStopAfterItStopsServing`.
