# X1243: a repeated `pool delegate` reset the key's counts, and paid again

**Status.** Fixed.

Case: repeated-delegate-refills-limits

**Found by.** A tester.

**How it showed.** The command was interrupted, a job used the key, and the repeat let a delegation for two validators make four.

**Cause.** Only an unused delegation counted as the same one.

**Fix.** The same terms are a repeat whatever the counts, within an hour and half of the delegation's time. The folder notes a run that has not finished, and then the longer of the two counts. Later the command is a renewal, as documented.

**Cost.** A refill in that time takes `--renew`.

**Test.** `TestARepeatedDelegationKeepsItsCounts`.
