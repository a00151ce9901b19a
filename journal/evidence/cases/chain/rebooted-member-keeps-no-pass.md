# After one reboot during an overdue move, a member's proven restarts stop its validators

**Harm:** missed duties, until the handover or a vouch. Found by an outside tester, at c2a88c39.

A refresh's switch is in a block, and the chain loses finality. Alice reboots while the others are healthy, passes her start check by their plans, and signs for several epochs. Dave then dies, and the other three miss nothing. Alice runs `splitkey restart`, which says "It signs from slot … on". Her status says "the keeper proved the last start", but she is `FENCED`, and all four validators stop.

With `--upgrade` nobody dies. The four upgrade from v0.3.0 one at a time, and miss nothing in the epochs after that. Two of them later run `splitkey restart` together, with the same result.

**Promises:** docs/safety.md passes a generation if "the keeper proves the start, and the generation has planned since the last start that the keeper did not prove", as Alice's has. CHANGELOG.md: "A worker's crash and `splitkey restart` keep a passed start check". The known M185 and M942 are about starts without the keeper's proof, and their advice is to put off reboots only.

**Cause:** an unproven start raises the keeper's epoch R to its own epoch. `slashing.Guard.keepsPass` then refuses each generation whose switch has a first epoch of R+1 or earlier, however many plans it has written since. So the pass can never again be kept while that move is overdue. `core/recovery/doc.go` has that rule, and the documents do not.

Only read: R also rises with the handover of any other key, or its rehearsal. So a key whose newcomers are gone (C541) should lose its kept pass for good at the members' next routine move.

**Repeats:** 24 of 24 attestations were missed in 2 of 2 runs, and in the one run with `--upgrade`. Both controls missed none.

**A fix to try:** have the keeper note that a pass came after R, by 2f + 1 peers' plans. If the rule is needed for safety, document it, and have `splitkey restart` refuse or warn.
