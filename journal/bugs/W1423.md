# W1423: a folder with its own store calls another folder's withdrawal new

**Status.** Open: only the words were mended. It is what remains of [W1244](W1244.md). Found by a developer, by reading.

**How it shows.** Two folders that share no store each write the same `pool request withdraw`, with `"new": true`. Whoever sends both files takes the amount twice. It goes to the withdrawal address, so nothing is lost.

**Cause.** The command writes only a file. Until a wallet sends that, the chain, the operators and the second folder are just as if it had never run.

**Why there is no fix.** v0.3.0's help promises of this command: "It sends nothing". Take one run in which the first folder has written the request, and one in which it has not. The second folder's files, its store and each answer that it can get are the same in both. So it says the same in both, and one of the two is wrong. The marked test is those two runs. Only `"new": false` for every request would never err in the costly way, and a script would then send none.

A [memo](P1422.md) in the log would tell the runs apart, and break that promise. Each request would cost the pool's ether, and none could be written without the hot key. But these requests are the way out for an owner whose pool no longer works. A folder on v0.3.0 would write no memo either.

**What was done.** The fact cannot be known, so the command no longer claims it. Its result has a `novelty`, which is `first_in_this_store` or `repeat`, and its text names the other folder. `new` stays as a shorthand: without it, a script of v0.3.1 would send nothing. Two folders with their own stores can still each write the request.

Read again later: no stake is lost, since a second sending pays the owner's own withdrawal address and never goes below 32 ETH. `new` is true there by its documented meaning. Once a request is sent, the command counts it against the balance, and does not call the next one a repeat: an owner may want the same amount twice.

**Cost.** A field in the JSON.

**Tests.** `TestScriptAWithdrawalAddressSendsWhatThePoolWrites` asks for both words. `TestFoldersWithTheirOwnStoresKnowEachOthersWithdrawals` is marked again. The memo was not tried, for the reasons above.
