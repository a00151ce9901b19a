# `splitkey reload` swaps the only working execution node for a dead one, with no note
Kind: broken promise
Takes: plain use: a mistyped port in `execution`
Breaks: P137; docs/operator.md: "A reload changes nothing … if it would leave no working node"
Seen: 2 of 2 runs; control 0 of 1

The command prints "Changed: execution." and exits 0. Only later does the status warn of `pool_log_unread`. The member now counts as faulty when any other restarts: with one member dead, 0 of 16 attestations landed after a third's `splitkey restart`.

The manual's sentence may mean beacon nodes alone. Its readers have two kinds of node.

Cause: `operator.reload` gives new beacon nodes a trial (`tryNodes`), but only parses the execution nodes' URLs. Read. By the code, a node of another network is taken too.

Fix to try: ask each new execution node for its chain id and head. Refuse if none answers while a present one does.
