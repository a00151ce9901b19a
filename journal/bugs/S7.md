# S7: A witness that has lost its vote votes again, so the log forks and one key gets two committees

**Status.** Open. Found at `c99aaf23`, and listed under the README's [known issues](../../README.md#known-issues).

**How it showed.** A witness that has lost its vote votes again, so the log forks and one key gets two committees. Nobody lies, but it takes two emptied witnesses and a partition. Breaks P10, P39 of [the promises](../evidence/promises.md).

**Cause.** A witness whose disk is old or empty no longer knows its vote, and votes again without catching up.

**Lead.** Rule 5 of [the model of clearing](../../model/clearing/README.md).
Its cost: with four witnesses and one dead, a restart blocks changes and mending until the guardian signs that the dead one is gone. On that word they must still be able to replace it.

**Tests.** Marked as expected to fail: `TestAWitnessThatHasLostItsVoteCatchesUpBeforeItVotes` (`internal/pool/coordinator`).
