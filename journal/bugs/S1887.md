# S1887: a TPM that is rolled back with its disk proves the start

**Status.** Not fixed. It is a [stated assumption](../decisions/assumptions.md#a-tpm-goes-only-forwards), and that entry has the second reading of the argument below.

**Found by.** A reader of the README, as a way to slash with no marked test.

**How it shows.** A member plans, and its disk and its TPM both go back to before that. The start counts as proven, so it may plan that epoch again.

**Why no fix is possible.** Both are byte for byte those of a member that was off since then. To trust no TPM would only remove the feature.

**Test.** `TestATPMThatIsRolledBackWithItsDiskLooksLikeOneThatWasOff` passes, and has replaced the marked test.
