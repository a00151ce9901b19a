# W605: a command said "cannot send" of a mandate that then took effect

**Status.** Fixed.

Case: sent-mandate-is-called-unsent

**Found by.** An outside tester.

**How it showed.** The node took a transaction and then answered only 503. The command failed with no word that the record might land, and it did.

**Cause.** The warning came only after an interrupt, or a failure of the store.

**Fix.** Any failure warns while a node may have a record that is neither final nor void.

**Cost.** The warning also follows a true refusal, since no answer proves one.

**Test.** `TestARecordWhoseAnswerIsLostCountsAsUnsettled`, in `pool/coordinator`.
