# M424: under Izar, nodes that ignore prepare_beacon_proposer lose the blocks that have no preferences

**Status.** Open.

**How it shows.** The node builds for its own default fee recipient, and the members refuse the block. With such nodes at all members, each block of the fork's first epoch is lost.

**Why it stays.** The draft's gossip takes no preferences for that epoch, and the request for a block names no recipient. To sign a block that pays another address would let any leader take the fees.

**Tried.** The members signed preferences for that epoch all the same, for their own nodes. The simulated nodes apply the draft's rules, and refused them with status 400. Still 4 of 8 blocks landed.

**Can a program cure it?** The lost fees, no. Only a node can build a payload, and the recipient is part of what that executes, so no member can change it afterwards. These nodes take a recipient only from preferences, which they refuse for that epoch. So each block that exists pays somebody else.
The lost block, yes, as a second reader found. The members could sign the block and never its envelope. The pool would then earn the consensus reward and nobody the fees, as when a leader withholds an envelope. That is a new rule for one epoch of a draft, and it must not let a liar cost the fees where another leader has a true block. It was not built.

**Test.** `TestBlocksOfIzarsFirstEpochLandOnNodesThatIgnorePreparations`.
