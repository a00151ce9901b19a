# P908: `pool resize` to a smaller committee kept dead members

**Status.** Fixed.

Case: resize-keeps-the-faulty-members

**Found by.** A tester.

**How it showed.** With two of seven members dead, 15 of 16 committees of four had one of them. Each repeat failed.

**Cause.** The choice went by load alone, and only newcomers were ever exchanged.

**Fix.** Failing members are the first to go. An open move to a smaller committee that has one is ordered anew.

**Cost.** None.

**Test.** `TestASmallerCommitteeKeepsTheMembersThatAnswer`.
