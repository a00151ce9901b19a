# Images of v0.2.0 get keys slashed beside upgraded operators that restarted with no execution node
Kind: slashing
Takes: the upgraded operators restart while their execution node is down, and 2f + 1 former witnesses return from images with v0.2.0
Breaks: B10; docs/pool.md#migrate-an-old-pool: "An upgraded operator stops one if it answers at the image's start"
Seen: NOT REPEATED. 1 of 1 runs of an earlier form of the script, which migrated by a draft. This form and its control did not run to the end. v0.3.0 has no dead end at all (S532)

The pool migrates with a dead end, and moves six keys. The four new members restart one at a time with no execution node, and sign on. Three images start beside them, and 6 of 6 keys are slashed. Unlike in S545, the upgraded operators are up, and the images know them.

Likely cause, by reading: `readings.deadEnd` is only in memory. `scout` sets it, and only `readHead` in internal/node/logkeeper/follow.go calls that, after a node has answered. The epilogue is on the disk all the while.

Fix to try: scout the saved records when the copy is loaded.
