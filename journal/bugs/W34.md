# W34: With a second pool's help, a peer borrows another's name in an operator's status

**Status.** Fixed.

**How it showed.** A later record of peer 4, signed by it under the name of peer 2, replaced the record that the first pool had admitted. The status then had two peers of one name. It is what remained of [W9](W9.md). Breaks P56 of [the promises](../evidence/promises.md).

**Cause.** The vault has one record for each identity, whichever pool brought it. Only a pool keeps names apart, and only among its own operators.

**Fix.** The vault takes no later record that gives a peer another operator's name. That is not enough, since a second pool may bring its record first, or borrow from an operator that is no peer of ours.
So the status and the log show a name with the start of the identity, as `bob@3fa2c1d0e4b5a6f7`, if we, another peer, or another operator of one of our pools has it too. `splitkey validators` reads no log, and compares the names in the vault.

**Cost.** Two honest namesakes in different pools both get the longer name. So a second pool can lengthen an honest peer's name.

**Tests.** `TestASecondPoolCannotLendAPeerAnothersName`, `TestPeersThatCameUnderOneNameAreToldApart` (`internal/keys/sharedb`), `TestANameThatTwoOperatorsHaveIsShownWithTheIdentity` (`internal/lab/virtual`).

**Attacked.** By reading, which found nothing. With a line of the fix taken out, its test fails.
