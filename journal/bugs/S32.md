# S32: a generation that has come back looks new once its dropped entries are lost, and is handed over twice

**Status.** Fixed.

**How it showed.** A takeover dropped a key, and `pool apply --dropped` brought it back. Its move to other members stayed unseen, and its first members were back from old disks.
The pool then lost its store, and the operators their `.dropped` files. `pool refresh` gave the key a second list of successors, with no warning.

**Cause.** The log has such a generation only from after the takeover, so [the gate](../decisions/takeover-gate.md#unseen-entries) asked for no evidence. Only the dropped entries said that it is older.

**Fix.** Each member says which of its sharings were dealt before the takeover, or have a signing limit. A generation counts as new only if 2f + 1 members answer, and name none of its sharings so.

**Cost.** While entries may be unseen, every move asks the members first. A holding has one more optional field. A member of v0.1.0 names nothing, so there only the dropped entries help.

**Tests.** `TestAGenerationThatHasComeBackStaysInDoubtWithoutItsDroppedEntries`, `TestASigningLimitPutsAGenerationThatLooksNewInDoubt`, and two controls of `unseen.pml`.

**Attacked.** With the members' word taken out, both tests above still passed: the fix of [S45](S45.md) refuses those cases by the log alone.
`TestAGenerationIsNewOnlyIfItsMembersSaySoToo` was added, and fails without it. No test needs the word of a signing limit alone any more.
