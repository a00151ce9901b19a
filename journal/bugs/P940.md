# P940: a restore or a thief at its very end stops a ceremony

**Status.** Open.

**Found by.** A reading of the journal, which had it as an accepted cost.

**How it shows.** Three members have signed the certificate, and the fourth is restored to before it had the table. Every later meeting fails.

**Cause.** A member that has signed takes part in no other run, since a liar could otherwise get two certificates: [the decision](../decisions/ceremony.md).

**Fix.** Not tried. Against the thief, a signed ceremony could be abandoned only by a mandate.

**Test.** `TestACeremonyBearsARestoreAtThePledge`. The thief's race is not staged.
