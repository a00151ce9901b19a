# M77: a pool never logs its first proof if one operator has no part in the import

**Status.** Fixed, and in no release. It came with the fix of [S52](S52.md).

**How it showed.** Five operators were upgraded, and all answered. An import then logged no owner's proof, as the fifth was neither a witness nor a member. In another run it was a member, and the proof was logged.
So in most pools [M56](M56.md) has no end. Nothing is slashable: without proofs, every watermark counts.

**Cause.** `pushEntries` replaces an operator's standing by its new head and its notices, and so forgets that it reads proofs. Only witnesses and members are asked again before the sharing is logged.

**Fix.** The command goes by what each operator said when it read the log. The same lost standing hid a witness's word of its loss: [S74](S74.md).

**Cost.** Such a pool now has the cost of [S52](S52.md).

**Tests.** `TestProofsBeginBesideAnOperatorThatHasNoPartInTheImport`.

**Attacked**, by reading only. The answers are those of the command's last reading of the log. An operator that was admitted since counts as unable to read a proof.
