# M429: under Izar, a liar kept preferences and auths at a leaf that a restarted member lacked

**Status.** Fixed.

**How it shows.** `make izar` failed with 68 of 70 eligible preferences. Both misses were for the third slot of their key's first period after a restart.

**The cause.** Preferences are first signed an epoch ahead, so these were in the old period. Two members and the liar took one of its leaves, and the liar then gave no good partial.
At the last try the restarted member had the new period's leaves, but the two offered only their old leaf and those before it, so as to spend no other.

**The fix.** A member stays at a message's leaf only once it has seen the whole signature. Until then it offers newer leaves first. The rules for using a leaf are unchanged.

**Test.** `TestPreparationsThatALiarHasSpoiltMoveToANewLeaf`, which landed 23 of 26 before.
