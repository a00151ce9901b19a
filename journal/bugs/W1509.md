# W1509: a withdrawal let one wrong node refute sound ones

**Status.** Fixed. Found by an outside tester. Case: wrong-node-refutes-two-sound-ones. No release has it.

**How it showed.** One node of three took a withdrawal off a block's reward. Its figure was booked.

**Cause.** [P1460](P1460.md) took a balance's whole change for income, and did so before it counted the majority.

**Fix.** No majority is refuted. Nor is any node by a validator that is slashed, has gained what may be a deposit, or has a withdrawal in those payloads.

**Cost.** The payloads of a disputed epoch are read. A withheld payload under Gloas was left open, and is [W1780](W1780.md).

**Test.** `TestAWithdrawalRefutesNoSoundNode`.
