# M965: with Prysm, a validator that proposed on both sides of a new fee recipient could lose the second block

**Status.** Fixed. The author of the fix for [M855](M855.md) found it, as what that fix left.

**How it showed.** The node kept the old recipient until the first block's deadline. Prysm orders the next payload as soon as it imports that block.

**Cause.** A node knows one recipient for each validator, and the first block needs the old one.

**Fix.** It needs that only until the node has built it. The nodes hear the new recipient then, before the block is signed. A fixed moment would not do: with a block delay, the first block may be asked for later.

**Cost.** None.

**Test.** `TestANodeHearsANewFeeRecipientAsSoonAsTheOldOnesLastBlockIsBuilt`, `TestAProposerOfTwoSlotsHasItsNewFeeRecipientToldEarlyInTheFirst`. It was not run on Prysm itself.
