# S1345: a vouch for a restored disk lets its member vote again

**Status.** Open, and listed under the [known issues](../../docs/limits.md#known-issues).

**Found by.** A reader of the documents, as a way to slash with no marked test.

**How it shows.** A member votes, is restored from the last epoch, and a person runs `splitkey vouch`. It plans the epoch again.

**Why no fix is possible.** A vouch is for the case in which nothing shows whether a disk is current: see [M14](M14.md). The restored disk is byte for byte that of a member which was off since then.

**Test.** Expected to fail: `TestARestoredDiskThatIsVouchedForVotesOnce`.
