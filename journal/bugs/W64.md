# W64: a member whose validators have stopped at its signing limit warns of nothing

**Status.** Fixed.

**How it showed.** In 3 of the first 40 [drawn runs](../evidence/drawn-verdicts.md). A resharing ended after some handovers. Those members had no more duties, so they missed none, and their status had no concern. The pool's status was right.

**Cause.** Every concern about a validator came from its duties.

**Fix.** The warning `handover_open` counts the validators whose limit has come, and of whose next generation the vault has no certificate. The operator stays ready: it has nothing to mend, and may only have missed the certificate.

**Cost.** None.

**Tests.** A row of `TestEachFaultShowsInEachView`, and one of `TestEachConcernShowsAloneAndEverywhere`.

**Attacked.** Its row fails with the fix taken out. Nothing else was tried.
