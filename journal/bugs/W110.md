# W110: `status --can-stop` said yes at the last relay of hidden members

**Status.** Fixed. **Found by** a tester of the clients and connectors, with real processes, and a tester of the operator's tools.

**How it showed.** Three members of four were behind NAT. The fourth, or an operator with no seat, was their only relay. It was told yes, and its stop cost all 32 votes. `pool status` had said that all is well. Breaks P57 and P59 of [the promises](../evidence/promises.md). Nothing is slashable.

**Cause.** Both judged members, and not the links that run through an operator. A relay did not know whether its callers had another.

**Fix.** A caller says in each ping whether it needs this relay. A relay that has passed on packets for an operator which does not say no is told not to stop.
A member tells the pool which of its links go through its only relay. Those do not count towards `safe`, and are the finding `one_relay`.
A tester found two faults in that. Open operators that had just made a short line counted as dependent, so most answers were a false no: now only a hidden one can be, and a line begins with a ping.
And two members that each had two relays, with only one in common, counted as safe: a relay is now needed too if a tunnel gets its answers through no other.

**Cost.** A ping has one byte more, and a condition one optional field. A relay that carries links of v0.1.0 is told no until those operators are upgraded. Any operator of the pool can keep the answer at no, and is named.

**Tests.** `TestTheLastRelayOfACommitteeMayNotStop` and `TestOpenOperatorsAreNobodysDependents` (`internal/lab/virtual`), and `TestTheOnlyRelayThatAnswersIsNamed` (`internal/base/tunnel`).

**Attacked** afterwards, with real processes. The last relay was told no, and rolling restarts and upgrades behind NAT lost no vote. But the first fix gave a false no in 133 of 160 asks with 2 hidden and 8 open operators, and a yes at the only relay that hidden members had in common, whose stop cost all 32 votes. At `db837e2f` both are gone: no false no in 160 asks, and that relay is told no.
