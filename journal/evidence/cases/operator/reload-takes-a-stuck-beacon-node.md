# `splitkey reload` swaps the only healthy beacon node for one that says it has no execution client
Kind: broken promise
Takes: a reload to a node that answers `el_offline: true`, with a head that is four epochs old, and `is_syncing: false`
Breaks: P137; docs/operator.md: "A reload changes nothing … if it would leave no working node"
Seen: 2 of 2 runs; control 0 of 1

The command prints "Changed: beacon." with no note. The operator's own status then says `no_beacon_node`. With one member dead, 0 of 16 attestations landed. A node that is syncing or optimistic is rightly refused. A proxy stands in for the stuck node.

Cause: `operator.tryNode` goes by the error of `ReadClocks` alone. It does not apply the rule for a healthy node, which also needs the execution client and a head at most three slots old. Read. Each of the two faults passed the trial by itself too, in one run.

Fix to try: judge the trial's node by `Health()`, as `tryNodes` does for the present ones.
