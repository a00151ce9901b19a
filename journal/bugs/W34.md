# W34: With a second pool's help, a peer borrows another's name in an operator's status

**Status.** Open. It is what remains of [W9](W9.md), and is listed under the README's [known issues](../../README.md#known-issues).

**How it showed.** A later record of peer 4, signed by it under the name of peer 2, replaced the record that the first pool had admitted. The status then has two peers of one name. Their ids still differ, and a pool's status and its rule go by ids.
It was shown on the share database alone, and not with whole operators. Breaks P56 of [the promises](../evidence/promises.md).

**Cause.** The vault has one record for each identity, whichever pool brought it, and `AddPeers` keeps the one with the higher sequence number.

**Lead.** To refuse a new name is not enough, since the second pool may bring its record first. Take each name from the log of the pool whose duty it was, or show the identity beside a name that two peers have. No fix was tried.

**Tests.** Marked as expected to fail: `TestASecondPoolCannotLendAPeerAnothersName` (`internal/keys/sharedb`).
