# L13: A new guardian stranded a key that a takeover had dropped

**Status.** Fixed.

**How it showed.** The owner changed the guardian before `pool apply --dropped`. The key's sharing never came back, and the key could not exit.

**Cause.** A move was ordered again only if the present guardian had signed its dropped mandate.

**Fix.** The command shows the moves, and the present guardian signs them. It still refuses a branch that leaves the log before a change of guardian which came before the takeover, since a thief of the old keys can make that up. See [the gate](../decisions/takeover-gate.md).

**Cost.** A thief of a guardian that was replaced after a takeover, with 2f+1 witnesses from before that takeover, can have a made-up move shown for signing, and have its key held. Only the person's reading stops that move.

**Tests.** `TestANewGuardianStrandsNoKeyThatATakeoverHasDropped`, `TestABranchOfAReplacedGuardianChoosesNoMembersAndBlocksNothing`.
