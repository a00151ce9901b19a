# C944: without finality, a liar and two misled nodes stop a committee

**Status.** Open. No safe fix exists.

**Found by.** A reading of the journal, which had it as an accepted cost.

**How it shows.** A misled member cannot go back to the chain's source, and the liar signs nothing.

**Cause.** Going back takes the word of 2f + 1 others, and the liar reports the high source. The member cannot tell that from a signature that exists: [the decision](../decisions/lowest-source.md).

**It takes f + 1 misled nodes.** This entry first said that one is enough, after a passage that is older than the fix of [M8](M8.md). A member confirms a new source only once 2f + 1 have its plan, and signs only what 2f + 1 have decided.
The marked test's rig supplies those reports. With whole operators, one misled node and a liar that is misled alike and asks for confirmations lose nothing. A misled member that also restarts is [M14](M14.md).

**Why no fix is safe.** Say that A and B are misled, L lies, and C is healthy.

- L can vote with A and B, which then both sign. L keeps the signature. Any later vote with the chain's source surrounds it, so the committee must stop. No rule can keep A and B from signing: to them finality has returned and C lags.
- If L has only A sign, A hears a low source from B and C, and a high one from L. It hears the same if B lies and L is honest, and then A, B and L have made a signature.

**Tried,** in `model/keeper`: a member that has only confirmed goes back on 2f reports, as the marked test asks. The control `confirmerFalls` ends in a surrounding vote after 21,079 states.
Leaving out the report of whoever asked for the confirmation should be safe. It was not built, since the liar would have the member sign instead.

**A second reader,** on paper: the argument holds once a member has signed. But the marked test has it only confirm, where the unbuilt rule above may help. So no test stages the case that has no fix.

**Tests.** `TestALiarCannotBindAMemberThatAloneIsMisled` passes, with no change to the product. Expected to fail: `TestOneLiarCannotKeepAMisledMemberFromTheChainsSource`, which begins after the confirmation.
