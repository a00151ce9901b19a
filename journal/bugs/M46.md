# M46: A standing rule cannot replace a dead witness once another witness has restarted

**Status.** Open. It came with the fix of [S7](S7.md), whose file has it as a cost, and is listed under the README's [known issues](../../README.md#known-issues).

**How it showed.** In [the sixth check](../evidence/sixth-check.md), one witness of four was killed, and another was restarted with its disk. No entry could be decided until a person ran `pool gone` with the guardian.
So the mender does not replace the dead member, although only one witness is down. It says why, and names that command. Without the restart it replaces the member.
Breaks P9 and P49 of [the promises](../evidence/promises.md).

**Cause.** A witness that has started may have lost a vote, so it hears 2f + 1 others first. With f dead it cannot. Only the guardian's word stands in for an answer, and the mender has no guardian.

**Lead.** No fix was tried. The rule could carry that word for a member that its committee has found dead. That lowers the faults that the log bears with no person's consent, so it needs the model first.

**Tests.** Marked as expected to fail: `TestAMenderReplacesADeadWitnessAfterAnotherHasRestarted` (`internal/pool/coordinator`).
