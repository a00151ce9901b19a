# M1582: a halt of any key ends the lease of every member with no execution node

**Status.** Open, and listed under the [known issues](../../docs/limits.md#known-issues).

Case: strangers-halt-ends-every-lease

**Found by** an outside tester.

**How it shows.** Two members of a healthy committee sign under the witnesses' lease. The migration halts a key of another committee, and theirs stops too.

**Cause.** A witness says only whether the opening may halt a key of the caller. It counts every halted key, since a halt means that the log may not name all holders.

**The fix that we refused.** A witness could count only the keys in which its log gives the caller a seat. A holder that the log does not name would then be stopped only by its own record of lost or dropped entries. We have not shown that this is enough, and an error there is a slashing.
A safe fix has the witness name the halted keys, and the member compare them with its vault. That changes a format, and there was no time for it.

**Test.** Marked as expected to fail: `TestAHaltOfAnotherCommitteesKeyEndsNoLease`.
