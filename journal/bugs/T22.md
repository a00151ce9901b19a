# T22: after a takeover, a thief of the guardian could have a deposit signed to another address

**Status.** Fixed. By reading, c99aaf23 had this too.

**How it showed.** [An attack](../evidence/cannots.md) on "cannot change a validator's withdrawal address, ever". A takeover dropped a key. The thief ordered its ticket again, with another of the pool's addresses, logged the key under it, and ordered a top-up.
All four members signed that deposit, with honest witnesses. If it reaches the chain before the owner's first deposit, the stake goes to that address. A validator that the chain already had was safe.

**Cause.** Only the log held a top-up to the key's address, and a takeover or a fork can make the log forget that address.

**Fix.** A member also compares the address with its own certificate of the key.
By reading, the other steps that sign with a share or deal it already go by the certificate: `CheckFits` and `Backs` compare the whole of a key's parameters.

**Cost.** None.

**Tests.** `TestATakeoverGivesNoKeyAnotherWithdrawalAddress`, which failed first.

**Attacked** by another, by reading. The address is among the parameters that every generation of a key keeps, and a ticket cannot be both a made key and an imported one. No way round was found. The test fails without the fix.
