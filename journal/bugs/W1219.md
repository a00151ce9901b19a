# W1219: a fallback overwrote the first node's draft

**Status.** Fixed. Found by a tester. Case: fallback-overwrites-the-first-nodes-draft.

**How it showed.** Beside a sound first node, a fallback's wrong rewards were booked with no dispute. No release has it.

**Cause.** Since [W1120](W1120.md), a node that lacks an epoch's blocks adds its attestations to another's draft. It saved that under the lender's name.

**Fix.** It saves it under its own name, and such a draft yields to a whole one.

**Test.** `TestAFallbackWritesNothingUnderTheFirstNodesName`.
