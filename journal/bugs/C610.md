# C610: a first node with no final block held a command for ever, beside a healthy fallback

**Status.** Fixed.

Case: no-final-block-hangs-command

**Found by.** An outside tester.

**How it showed.** `pool create` paid, and 40 epochs later still waited for finality, with no error.

**Cause.** The reading dropped the error of the final block.

**Fix.** That error now makes the log count as behind. A command also goes to a fallback with a later final block once its own node's is over four epochs old. An empty answer at an old block counts as dropped state. With no finality anywhere, a command ends after 64 epochs.

**Cost.** While the chain does not finalise, each reading asks each fallback twice.

**Test.** `TestAFallbackShowsTheFinalBlockThatTheFirstNodeLacks`, `TestAnOnlyNodeWithNoFinalBlockFailsTheCommand` and `TestACommandWaits64EpochsForFinality`, in `pool/coordinator`.
