# M2320: under Izar, a block whose proposer has just been redrawn is lost

**Status.** Open, and listed under the [known issues](../../docs/limits.md#known-issues). [The note for leaves](../decisions/notes-for-leaves.md) brought it: v0.3.1 lands such a block.

**Found by.** The simulation's seeds 12,000,000,075, 14,000,000,004 and 14,000,000,021.

**How it shows.** A reshuffle makes one of our validators the proposer of the present slot or the next. All four members are healthy, and each refuses its leaf.

**Cause.** Each has promised to sign nothing in those two slots but the duties that it knew, so that it keeps its leaves through a stall.

**Why it stays.** For a lane with one unused leaf, no rule lands both this block and those after a stall beside a dead member. [The journal](../decisions/notes-for-leaves.md#the-redrawn-proposer) has the two runs, and the options.

**Mended in part.** [Reserves](../decisions/reserve-leaves.md) lie outside every note, so such a block lands if the key has one and all four members are up. What is left is a key in its first six periods, or beside an absent member.
A program could cure those by keeping other leaves outside the notes, which a stall beside a dead member would then lose. Only a lane with one unused leaf has no cure.

**Test.** `TestUnderIzarABlockLandsWhoseProposerIsDrawnInTheSlotBefore`, which is expected to fail. The simulation counts apart a block under Izar that is missed within two slots of a reshuffle.
