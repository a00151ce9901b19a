# `pool izar check` passes a pending consolidation that the fork will drop
Kind: wrong answer; the stake is exited and held for 2,048 epochs
Takes: plain use: a consolidation that is still pending at the fork, which takes at least 256 epochs
Breaks: P100
Seen: 2 of 2 runs; control 0 of 1

Of three validators, the pool consolidates 2 into 1, and then follows the four steps for Izar. The plan makes 0 the target, with "96 ETH", and 1 a source. Four epochs before the fork `check` exits 0, and `pool status` says "it would exit 0 validators" and "All is well". The fork applies a pending consolidation only if its target has a key of its own. So 64 ETH cross, and the 32 ETH of validator 2 are held until 2,048 epochs after the fork.

Control: the consolidation goes into validator 0, and 96 ETH cross.

Cause: `upgrade.fate` in internal/pool/requests/forecast.go returns `Leaving`, which counts as well, without looking at `Stake.into`. `weight` adds `ArrivingGwei` to a source, as if that stake would be passed on. An earlier tester listed this as an untried lead.

Fix to try: give such a source a fate of its own unless its consolidation ends before the fork, and have the plan prefer a validator with arriving stake as a target.
