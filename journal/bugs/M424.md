# M424: under Izar, nodes that ignore prepare_beacon_proposer lose the blocks that have no preferences

**Status.** Open.

**How it shows.** The node builds for its own default fee recipient, and the members refuse the block. With such nodes at all members, each block of the fork's first epoch is lost.

**Why it stays.** The draft's gossip takes no preferences for that epoch, and the request for a block names no recipient. To sign a block that pays another address would let any leader take the fees.

**Tried.** The members signed preferences for that epoch all the same, for their own nodes. The simulated nodes apply the draft's rules, and refused them with status 400. Still 4 of 8 blocks landed.

**Can a program cure it?** Not while it keeps the promise that a block pays the pool's recipient. Only a node can build a payload, and the recipient is part of what that executes, so no member can change it afterwards. These nodes take a recipient only from preferences, which they refuse for that epoch. So each block that exists pays somebody else. The choice is between the block's consensus reward with its fees gone to an operator, and neither.

**Test.** `TestBlocksOfIzarsFirstEpochLandOnNodesThatIgnorePreparations`.
