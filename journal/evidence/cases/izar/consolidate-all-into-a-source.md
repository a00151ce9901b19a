# `pool request consolidate --all` ends the pool's only Izar target, and the fork exits all stake
Kind: wrong answer that cannot be undone
Takes: plain use, with the wrong validator after `--into`
Breaks: the guard that keeps a target from leaving while sources count on it (P810); docs/post-quantum.md, "once its key is registered and final"
Seen: 2 of 2 runs; control 0 of 1

Three validators are registered: target 0, and sources 1 and 2. `consolidate --all --into` validator 1 writes both transactions, with no warning. Once they are sent, the only validator with a key has left. The fork exits validator 1 with all 96 ETH. A later `check` does fail, but the cure is a new ceremony and a rewritten registration, which a public network refuses in the last 1,000 epochs.

Control: naming validators 0 and 2 asks for the same two transactions, and is refused: "validator 1 is to be consolidated into it at Izar, and would be exited instead".

Cause: `requestCommand` in cmd/internal/poolcli/requests.go calls `chain.Forget(stakes)` for every chosen validator. With `--all` those include the one after `--into`, which does not leave. Its registration is dropped, so `checkNoSources` finds nothing.

Fix to try: forget only the validators that get a request.
