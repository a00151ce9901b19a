# `pool bar` has the guardian sign a thief's open order, and the folder then writes its deposit
Kind: security
Takes: a stolen folder with a delegated key, and a bar of one member of the thief's committee before the theft is noticed
Breaks: P88; docs/automation.md: "Your folder writes no deposit for the thief's validators"; docs/safety.md#what-a-thief-can-do
Seen: 2 of 2 runs; control 0 of 1

A copy of the folder orders one key of 2,048 ETH for Alice, Bob, Carol and Dave, and deals nothing. The owner runs `pool bar dave`, which prints only "Barred from new seats: dave". It then runs `pool hot-key`, the cure for a theft, but the order survives. `pool plan` calls it "the last plan", and says to run `pool create`. That writes a new deposit of 2,048 ETH for Alice, Bob, Carol and Frank, and `splitkey verify` passes it. The thief chose the amount and a threshold of the members. The withdrawal address is still the pool's.

The thief need not wait for a bar. With `--cheat`, Dave cheats in the owner's own DKG, and the owner only repeats `pool create`, as it asks. That command adds the same orders (`withBars`), and wrote the thief's deposit among the owner's. Seen once; Dave then runs the lab's cheat, and all others the unchanged program.

Cause: `Pool.Bars` in internal/pool/planner/moves.go calls `reordered` for every open move. `Pool.Moves` leaves out those that are `ByDelegate`, since "the guardian must not sign, unread"; `Bars` does not. The new mandate clears `CreatedBy` (`openCreations`), so `mayFund` passes and a revocation no longer closes the order. Read.

Fix to try: have `Bars` withdraw a delegated key's open creation, as a retirement closes it.
