# W630: two more failures counted as a "no"

**Status.** Fixed.

**Found by.** A reader of the code, who looked for the cause of W615 elsewhere.

**How it showed.** With a silent beacon node, `pool create` skipped its check that Izar has not come. And a command that could not confirm a ripe mandate blamed the pool's delay.

**Cause.** Both errors were dropped.

**Fix.** Once the chain has begun, a creation fails unless a beacon node names the fork. A failed confirmation joins the list of [W615](W615.md).

**Cost.** `pool create` and the API's creations need a beacon node that answers.

**Test.** `TestACreationFailsIfNoNodeSaysWhetherDepositsCount` and `TestACommandSaysWhyItCouldNotConfirmWhatItNeeds`, in `poolcli`.
