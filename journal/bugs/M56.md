# M56: in a pool that logs no proofs, a thief's watermark counts as the owner's

**Status.** Fixed by [the chain's log](../decisions/chain-log.md). A history is in its switch, which counts only with the whole key's proof. [The changed tests](../evidence/changed-tests.md) say what became of its marked test. The rest of this page is about the witnesses' log.

**How it showed.** One operator did not say that it reads proofs, so the pool logged none. A thief of the hot key logged a watermark for epoch 50. One member had missed the key's doppelganger check, and another was dead. The owner's next import failed, and the key could not sign.
By the same rule, a key that does not sign yet starts up to 2,000 epochs later. The same holds for a sharing without a proof in a pool whose first proof came after a takeover.

**Cause.** An earlier build refuses every entry with a further field, so such a log can carry no proof.

**Why no rule mends it.** The log is the same as in a world where the owner logged that watermark, and its certificate is lost or hidden. To overrule it there gets the key slashed: `UNPROVED_NEVER_COUNTS` and `ONLY_WHAT_IS_SHOWN` in `model/pool/imports.pml`.
To prove at once would shut the earlier builds out of the log (`PROVE_AT_ONCE`). It ends for later watermarks with the pool's first import at which all operators are upgraded and answer.

**Tests.** `TestAThiefStrandsNoMemberOfAPoolThatLogsNoProofs` is marked as expected to fail.

**A second reader's verdict.** The twin holds for as long as an earlier command can append, and only a first proof ends that. By reading, the thief's late start also puts off `pool stop`, which waits for the key's first epoch.
The twin does not show that all operators must answer one command. As it is, a pool of 600 may wait long, and one liar keeps it waiting until it is retired.

**A way on.** Since [S83](S83.md), such a watermark also holds up the key's first resharing and its stop. An owner who knows it to be a thief's can overrule it with `--overrule-history`, in those commands and in `pool import`.
That frees the waiting member while another is dead: `TestAnOwnerCanOverruleAThiefsWatermarkInAPoolThatLogsNoProofs`. The bug stays open, since it takes a person's word, and a wrong word can slash.

**Tried, and not kept.** The command remembered who had said that it reads proofs, so that not all had to answer at once. The marked test failed as before, since its operator does run an earlier build.
And a proof was logged while a remembered operator was away, which `TestNoProofIsLoggedWhileAnOperatorMayRunAnEarlierBuild` forbids: that operator may be back on an earlier build, and is then shut out of the log for good.
