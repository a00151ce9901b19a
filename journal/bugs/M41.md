# M41: Under Gloas, a reshuffle just before a proposal loses it

**Status.** Fixed, as far as the protocol allows. It was a lead at `c99aaf23`.

**How it showed.** A reorg in the last two seconds before a proposal changed its dependent root, and left it with the same validator. The nodes had no preferences for that root, built blocks that paid their own operators, and no member would sign one. Breaks P23 of [the promises](../evidence/promises.md).

**Cause.** The last preferences were signed already. Their instance did not name the root, so its task kept the old message.

**Fix.** In the slot before a proposal, the instance's part holds four bytes of the dependent root. A new root so gets a new task.

**Cost.** A committee with neither 2f + 1 members of this release nor 2f + 1 of an earlier one cannot sign those last preferences. The ones from 32 and 8 slots before are unchanged.
The network takes no preferences once their slot has begun. So a reorg that leaves no time to fetch the duties and sign still loses the block: the only block to be had pays somebody else.

**Tests.** `TestAReshuffleJustBeforeAGloasProposalDoesNotLoseIt` (`internal/lab/virtual`).

**Attacked**, by reading only. Nothing was found.
