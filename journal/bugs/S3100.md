# S3100: a payload that nobody had executed vouched for a false log

**Status.** Fixed.

**Found by** an outside tester (a model), on real processes: `unexecuted-payload-vouches-for-a-false-log`.

**How it showed.** A lying execution node showed the state from before a `pool stop`, and a builder bid that header's hash. Restored members signed for the stopped key.

**Cause.** `HasValidated` asked for the envelope by slot. Lighthouse then gives its head's `execution_optimistic`, and not the payload's.

**Fix.** Under Gloas the witness reads the header first, and asks for the block and the envelope by that root. Nothing excuses an optimistic envelope. See [the decision](../decisions/one-judge.md).

**Cost.** Under Gloas, one more small request in each reading of a log.

**Test.** `TestOnlyWhatANodeHasValidatedCountsAndAllOfThatDoes`, and the control `envelopeBySlot` of `model/proofs`.
