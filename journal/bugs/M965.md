# M965: with Prysm, a validator that proposes on both sides of a new fee recipient can lose the second block

**Status.** Open.

**Found by.** The author of the fix for [M855](M855.md), as what that fix leaves.

**How it shows.** The node still has the old recipient a fifth of a slot after the first block was asked for.

**Cause.** A node knows one recipient for each validator, and the first block needs the old one until its deadline.

**Fix.** Not tried.

**Test.** `TestAProposerOfTwoSlotsHasItsNewFeeRecipientToldEarlyInTheFirst`, which is expected to fail.
