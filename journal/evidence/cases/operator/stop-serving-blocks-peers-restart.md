# After one member's `serve --stop`, another's `splitkey restart` stops a committee that has a dead member
Kind: missed duties
Takes: `splitkey serve --stop` at one member, one dead member, and a proven restart of a third
Breaks: P135, P33, B11
Seen: 3 of 3 runs; control 0 of 1

The help and the command's answer warn only of "a restart here". But the operator also stops giving its view to the other members' start checks, and neither its status nor theirs has a concern about that. Three members attested beside the dead one. After Bob's `splitkey restart`, 0 of 32 attestations landed in eight epochs, on a chain that finalised. Bob stayed `uncleared`. With two pools, only the stopped pool's validators stopped.

Cause: `startcheck.Checker.Frame` drops each frame of a pool that is not served, so Bob gets one view and needs two. Only two others plan, so the second way to pass is shut too. Read.

Fix to try: go on reading a stopped pool's log, and giving views of it, while the vault has a share of it. Failing that, warn in the status, tell the peers that this member is not sound, and say so in the help.
