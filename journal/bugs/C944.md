# C944: without finality, a liar and one misled node stop a committee

**Status.** Open.

**Found by.** A reading of the journal, which had it as an accepted cost.

**How it shows.** The misled member cannot go back to the chain's source, and the liar signs nothing.

**Cause.** Going back takes the word of 2f + 1 others, and the liar reports the high source. The member cannot tell that from a signature that exists: [the decision](../decisions/lowest-source.md).

**Fix.** Not tried. That decision argues that there is no safe one.

**Test.** `TestOneLiarCannotKeepAMisledMemberFromTheChainsSource`, which begins after the confirmation.
