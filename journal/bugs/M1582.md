# M1582: a halt of any key ends the lease of every member with no execution node

**Status.** Fixed.

Case: strangers-halt-ends-every-lease

**Found by** an outside tester.

**How it shows.** Two members of a healthy committee sign under the witnesses' lease. The migration halts a key of another committee, and theirs stops too.

**Cause.** A witness says only whether the opening may halt a key of the caller. It counts every halted key, since a halt means that the log may not name all holders.

**Fix.** A witness counts only the keys in which its log has ever given the caller a seat. The member takes a word only for an opening at the end of its own old log, so both go by the same seats.
It takes none if its vault has a share that this log does not show as its own. So each share is covered by one of the two. The model's control is `trustsSeats`. In the case, none of 4 healthy keys now stops (one run).

We had first refused to go by seats, since only the member's files of lost and dropped entries would have stopped an unnamed holder. To have the witness name the halted keys would have changed a format.

**Cost.** Once it hears of an opening that it has not read as final, a member goes through its vault at each hearing.

**Tests.** `TestAHaltOfAnotherCommitteesKeyEndsNoLease` and `TestAnyOpeningEndsTheLeaseOfAShareThatOnlyTheVaultShows`.

**Since [the retirement](../decisions/retiring-the-old-programs.md).** There is no lease. A share of the old log signs only once its own member has read the final opening. Members on v0.3.1 keep the rules of that release.
