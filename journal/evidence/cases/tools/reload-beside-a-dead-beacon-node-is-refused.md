# A reload that adds healthy nodes is refused while the beacon node is dead

**Trigger.** On a network that is not built in, the only beacon node dies, and the execution node lives on. The operator adds a healthy beacon node and a healthy execution node, and runs `reload` or `restart`.

**What happens.** Both exit 1 with "no execution node of the new list can serve, so keep the present one", although the list has the present one. Beside a dead member, 0 of 4 validators attest. Seen in 3 of 3 runs. With the beacon node alive, or with `--beacon-only`, the reload is taken, and 4 of 4 attest. By the code, the refusal lasts while the old execution node has a recent head.

**Promise.** P137, P139: a change is refused only if it is bad, or leaves no working node.

**Cause.** `tryExecutionNodes` (operator/trials.go) now tries the clients in force, which remember the chain id. The new clients ask `o.node` for it, which is the dead beacon node and not the new list.

**A fix brought it:** affeb07d. The script passes on its parent.

**To try.** Give the trial's clients the new beacon list, or the chain id that is known.
