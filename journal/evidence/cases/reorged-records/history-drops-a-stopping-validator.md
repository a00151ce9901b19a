# The pool's history leaves out a stopping validator's last five epochs

Kind: wrong answer, in plain use, with no fault.

**Promises.** P115 (the page shows attestations after two epochs, and what is unknown is left out, never zero). The reference says that an epoch's `votes` counts its attestations, and that "the parts never change".

**How it shows.** `pool stop` takes one of two validators out, beside `pool serve`. The pool signs for it until four epochs after the switch's block. `/v1/history` has one vote owed and included where the pool has sent two, in those four epochs and in the one *before* the switch. The record's run also lost a block that way. So a miss in those epochs would not be counted either, and the parts look whole.

**Cause** (read). The watcher counts the validators of `planner.Pool.Validators`, whose `isGone` drops a key once the *head* has its stop's switch. That is before it is final, and before it takes effect. An epoch's votes are counted two epochs later, with the list of that later time. The accounts count a stopped validator until its stop. It is a sibling of `history-keeps-a-half-counted-epoch`, with another cause.

**Repeats.** 2 of 2: `history_is_true` found it in a random run, and the script shows it on the unchanged `devnet chain`. The control, with no stop, passes.
