# A repeated `pool create --json` names only the last of the files that it wrote
Kind: wrong answer
Takes: two failed plans that one `pool create` finishes, and a lost answer
Breaks: docs/automation.md#repeat-a-command (a repeat names the same deposits)
Seen: 2 of 2 runs; control 0 of 1

The lost answer had `deposits/1` and `deposits/2`. The repeat exited 0 with only `deposits/2`, so a script never funds the other validator. An earlier tester had read this as a lead.

Cause, by reading: each order now gets its own file, but `Ledger.Earlier` (internal/pool/deposits/lookup.go) still returns one path.

Fix to try: note which files one command has written, and name them all.
