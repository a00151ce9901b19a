# M2224: two restarts after a late change of fee recipient lose its epoch's blocks

**Status.** Open, and listed under the [known issues](../../docs/limits.md#known-issues). No fix was attempted, for want of time.

**Found by.** A [tester](../evidence/proofs-and-forks-test.md), on real processes.

**How it shows.** Under Gloas, a new fee recipient becomes final after the members have signed preferences for the old one. Two of four then run `splitkey restart`. Seven blocks in a row were lost, in epochs of 8 slots.

**Cause.** Nodes build for a slot's first preferences. A member accepts that recipient only while its memory has them.

**Left to try.** Keep the recipient on disk, or have a peer show the whole signature of the first preferences.

**Test.** Expected to fail: `TestTwoRestartsAfterALatePolicyCostNoBlock`.
