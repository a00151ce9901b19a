# A stranger's void deposit of 1 ETH in the queue makes `pool create` call a validator funded, and write no deposit
Kind: wrong answer
Takes: a creation is cut short after its key is in the log, and anybody sends a deposit with a void signature for that key
Breaks: P81: a repeat finishes what is left; P82
Seen: 2 of 2 runs; control 0 of 1. v0.3.0 does not have it: the fix of L652 brought it

`pool create --batch` exits 0, lists the key, names no file, and says "The chain has the deposits of 1 validator of this batch". Since Electra a chain checks a first deposit's signature only as it leaves the queue, so it would drop that one. The order then counts as done, and is never staked. The simulated chain has no queue, so the script's proxy adds the entry. No real node was tried.

Cause: `QueuedDeposits` reads only each entry's key, and `unstaked` takes any entry for the first deposit. Read.

Fix to try: count an entry only if its signature verifies. Only the pool's own keys need that check.
