# `pool exit --all` ends the target of a stopped source, with no warning
Kind: stake that is exited and held back; L1210 and W1213 are incomplete
Takes: plain use under Heze. A registered source is stopped, to run elsewhere. The pool then runs `pool exit --all`
Breaks: docs/post-quantum.md ("`pool exit` sends no target's exit without its sources'")
Seen: 2 of 2 runs; control 0 of 1

`pool request exit --all` refuses and names the source. `pool exit --all` says "The beacon node took 1 exit", and `pool izar check` then exits 0. The fork, in epoch 1070, exited the stopped validator with its 32 ETH, withdrawable in epoch 3118.

Cause: `openPool.exit` (cmd/internal/poolcli/exit.go) calls `CheckNoSourcesStay` only if keys are named. But `--all` does not include stopped validators.

Control: the command names the target, and is refused.

Fix to try: run the check for `--all` too. Since that may be needed in a hurry, send the exits, and print the check's error as a warning.
