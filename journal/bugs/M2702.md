# M2702: under Gloas, a block is lost if its preferences were never signed

**Status.** Fixed.

**Found by** [the last check](../evidence/last-check-duties.md), on real processes.

**How it showed.** Over f members are faulty 32, 8 and 1 slots before a proposal, and all are well in its own slot. The nodes build for their own default fee recipient, and the members refuse the block.

**Cause.** Preferences were tried only in those three slots. Prysm and Teku know a recipient from nothing else.

**Fix.** A member that lacks the whole signature tries in every slot between those. Such a try is no duty of its own, and is not counted as missed: it fails whenever the others have the signature already. To have all sign in every slot would need no memory, but would send each node 32 copies. Under Izar the bug stays, as [M3108](M3108.md).

**Cost.** After a restart, a member sends one partial in each slot for each of its next 32 slots' proposals, until the committee next signs. Members of v0.4.0 do not join in.

**Test.** `TestABlockLandsAfterAnOutageThatCostItsPreferences`, which was marked.
