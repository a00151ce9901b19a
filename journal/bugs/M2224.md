# M2224: two restarts after a late change of fee recipient lose its epoch's blocks

**Status.** Fixed.

**Found by.** A [tester](../evidence/proofs-and-forks-test.md), on real processes.

**How it shows.** Under Gloas, a new fee recipient becomes final after the members have signed preferences for the old one. Two of four then run `splitkey restart`. Seven blocks in a row were lost, in epochs of 8 slots.

**Cause.** Nodes build for a slot's first preferences. A member accepts that recipient only while its memory has them.

**Fix.** A member that began too late for a slot's first preferences takes a block for the former policy's recipient as valid. It votes first for it only if its own node's block pays that recipient too, and otherwise follows f + 1 others.
So it needs no disk and no frame, and all members may restart.

**Cost.** For an epoch after its start, a member whose node still builds for the former recipient votes for such blocks. It takes f + 1 such members or liars, and 2f + 1 that have just started or remember that promise.

**Test.** `TestTwoRestartsAfterALatePolicyCostNoBlock`.
