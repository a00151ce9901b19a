# A key whose move the migration left out stops for good once its members meet a left-out holder
Kind: lost validator. It can only exit
Takes: restored witnesses migrate without a move of v0.2.0, so the holders stop and the former members sign again. The pool admits the holders. Then any dealing seats two of those members beside a holder: a move of the key, or with `--create` the creation of another key, which exits 0
Breaks: B15, B17, and C1885's fix ("the command fails before its switch", after which `pool discard` undoes it). No known issue has it
Seen: 4 of 4 runs (moves to one and to two holders, and a creation). Both controls pass
From a fix: no. The build of 8bd0b035 does the same. 2311e809 covers only a move in which no former member stays, and the usual move replaces one member

The keys attest until the dealing, and never after it. `pool discard`, a vouch at each member, `pool refresh` and `pool move` do not help: "we have handed it over to another sharing". The status advises `pool resume`, with no resharing to finish.

Cause: to store a share makes the members peers (`AddPeers` in dealing/store.go). The holder then sends its left-out certificate of generation 1. `Syncer.Learn` gives that to `EndUnbacked` (sharedb/ending.go), which stores a limit for generation 0, although a final opening has left that move out and ended its holders' shares. So neither committee signs. Read only.
The same should follow wherever the two committees already share another key.

Fix to try: once the opening is final, a holder offers no certificate that it leaves out, and a member ends no share by an old-log certificate that it lacks. Or let such a member deal that generation again.
