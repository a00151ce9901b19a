# W73: `pool import` named an epoch in which some keys could not vote yet

**Status.** Fixed.

**Found by** [the seventh check of the promises](../evidence/seventh-check.md#upgrades), with real processes.

**How it showed.** The command said "to sign from epoch N", and some keys first voted in the next.

**Cause.** N is the low watermark's epoch. The doppelganger check watches the two before it, and calls the second quiet only once N has a block. A vote that is due before then is missed.
And the check of a validator that is still pending begins only with its activation. In virtual time, such keys first voted one or two epochs after N.

**Fix.** The command says that N is the earliest, and that the first vote may come in the next, and that the check begins only once the validator is active. It does not name N + 1 alone, since most keys do sign in N, and the old client must have stopped by then.

**Cost.** None.

**Tests.** `cmd/splitkey/beacon_test.go` has the words, and failed first. `TestAnImportedKeyFirstVotesInItsFirstEpochOrTheNext` (`internal/lab/virtual`) holds twelve keys to them, active and pending.

**Attacked**, with real processes, in passing: the command has the new words, and keys that were imported again voted. The epochs of first votes were not compared with N; that was only read.
