# S3100: a payload that nobody had executed vouched for a false log

**Status.** Fixed.

**Found by** an outside tester (a model), on real processes: `unexecuted-payload-vouches-for-a-false-log`.

**How it showed.** A lying execution node showed the state from before a `pool stop`, and a builder bid that header's hash. Restored members signed for the stopped key.

**Cause.** `HasValidated` asked for the envelope by slot. Lighthouse then gives its head's `execution_optimistic`, and not the payload's.

**Fix.** Under Gloas the witness reads the header first, and asks for the block and the envelope by that root. Nothing excuses an optimistic envelope. That passed the tester's case, and was not enough. By their sources, Teku gives the status of the payload before even by root (`ForkChoiceStrategy.isOptimistic` takes the base node), and Nimbus does so for an invalid payload (`executionValid`). So the node must also have announced that block as its head, with the payload, and not optimistic. See [the decision](../decisions/one-judge.md).

**Cost.** Under Gloas, one more small request in each reading of a log. With no such event, only the payload before counts, so a record is seen a slot later. That holds for a node whose stream is polled, and for each command's proof of claims.

**Test.** `TestOnlyWhatANodeHasValidatedCountsAndAllOfThatDoes`, and the control `envelopeBySlot` of `model/proofs`.
