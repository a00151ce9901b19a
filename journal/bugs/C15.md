# C15: validators that have left stay in the vault without bound

**Status.** Open, and as it was at c99aaf23. It is what the fixes of [C9](C9.md) and [C10](C10.md) have left.

**How it showed.** A second pool gave an operator with a capacity of 2 one key in each epoch, and moved it away. After ten epochs the vault had ten validators and no share.

**Cause.** After the erasure the vault keeps the newest certificate, the limits, the partings and up to 8 policies. None of that takes a seat, and every save writes it all.
By our reading, a handover of a key that the member has never held stores a limit too, and needs no seat.

**Fix.** None yet. To refuse new seats at some count would in the end shut out an honest pool that rebalances, with no way back.
To forget is a change of the rules, and needs the model first: the limit keeps a share that is dealt again from signing, and the certificate is what tells a restored fellow with no log.
Both were weighed again, and neither was tried in code. The test's bound is four times the capacity. A refusal there stops an honest pool's rebalances and mending after three turnovers of an operator's seats, which is worse than a slow save.
Forgetting there takes the certificate from a fellow with an older backup, which could then be slashed where it is not today ([S25](S25.md), [S26](S26.md)).
A fix that loses nothing would move what has left to a file beside the vault, which no save writes again, and which backups must then include.
Another lead: drop the policies and the members' records with the last share, and let a person drop all else of a pool that is no longer served.

**Cost.** None so far.

**Tests.** `TestValidatorsThatHaveLeftDoNotSwellTheVaultWithoutBound`, which is marked as expected to fail.
