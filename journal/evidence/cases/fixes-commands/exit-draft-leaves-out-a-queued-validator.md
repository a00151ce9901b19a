# The draft of `pool exit --all` silently leaves out a validator whose deposit is on its way
Kind: wrong answer
Takes: plain use: a folder with a delegated key, more exits than that may order, and a deposit that the chain has not credited yet
Breaks: P86: work beyond the limits becomes a draft; P65; `pool exit --help`: `--all` ends all validators
Seen: 3 of 3 runs; control 0 of 1. v0.3.0 does not have it: the fix of P654 brought it

A pool has two active validators and one that waits. `pool exit --all` lists all three, and writes a draft with no warning. The third is active by the time that the guardian signs. `pool apply` sends two exits and exits 0, and the third stays `active_ongoing`. An owner who then lets the operators go loses that validator's duties and shares. With no delegated key, and on v0.3.0, all three exit.

Cause: `mandateExits` (coordinator/exits.go) drops the keys with no index whenever `usableDelegation` is set. `draft` only then finds that the delegation does not cover the order, and gives the guardian the shortened list. Named keys and `--save` take the same path. Read.

Fix to try: shorten the list only if the delegated key signs it. Draft the whole list for the guardian.
