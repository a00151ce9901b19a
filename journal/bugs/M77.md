# M77: a pool never logs its first proof if one operator has no part in the import

**Status.** Open, and listed under the README's [known issues](../../README.md#known-issues). It came with the fix of [S52](S52.md).

**How it showed.** Five operators were upgraded, and all answered. An import then logged no owner's proof, as the fifth was neither a witness nor a member. In another run it was a member, and the proof was logged.
So in most pools [M56](M56.md) has no end. Nothing is slashable: without proofs, every watermark counts.

**Cause.** `pushEntries` replaces an operator's standing by its new head and its notices, and so forgets that it reads proofs. Only witnesses and members are asked again before the sharing is logged.

**Tried.** With `ReadsProofs` kept there, the test passes.

**Tests.** `TestProofsBeginBesideAnOperatorThatHasNoPartInTheImport` is marked as expected to fail.
