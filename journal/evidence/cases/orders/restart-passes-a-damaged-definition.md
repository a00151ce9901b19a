# `splitkey restart` ends a signing worker although its pool's definition no longer loads
Kind: missed duties; like M739, for another file
Takes: one dead member. At another, `pools/tidewell.json` is damaged, and the operator runs `splitkey restart`
Breaks: P33 (a restart costs at most a slot)
Seen: 2 of 2 runs; control 0 of 1

With the file cut short, 4 of 4 attestations landed. The restart exited 0, and said "It signs from slot 4098 on". From two epochs later, 0 of 6 landed, and the operator was FENCED. Its status then names the file.
M990 is a third member's restart beside one that has run `serve --stop`. Here no peer has stopped serving.

Cause, by reading: `checkRestart` (internal/node/operator/restart.go) is to say why the next worker "would not sign", but never calls `DamagedPoolFiles`. The running worker has the definition in memory. The next serves no pool, and so cannot pass its start check.

Fix to try: refuse the restart while a served pool's file does not load, or write it again from memory.
