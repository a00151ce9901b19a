# After `serve --stop`, a pool's only forwarder is told that it can stop, and every validator stops with it
Kind: wrong answer
Takes: plain use: the only reachable operator, which has no seat, leaves by `serve --stop`, and asks before it switches off
Breaks: P140: `status --can-stop` exits 1 "if you are someone's only forwarder"
Seen: 2 of 2 runs; control 0 of 1

`serve --stop` gives no warning, and the operator goes on forwarding over the lines that it has: 12 of 12 attestations landed through it. `status --can-stop --for 1h` now says "Yes". Once it stopped, 0 of 16 landed. While it serves the pool, the same question gets a no.

Cause: `forwarder.Node.dependents` names only the callers in `roster.candidates`, and takes any other for a pool's command. `SetPools` has emptied that map. Read. stop-serving-drops-forwarders has the same root.

Fix to try: count each line that carries another operator's traffic, under the name that it had when it began. Let `serve --stop` warn of dependents.
