# L964: a copy of a running operator's vault is damaged if a save falls between its size and its opening

**Status.** Open.

**Found by.** The author of the fix for [L567](L567.md), as what that fix leaves.

**How it shows.** A copier takes the size, a save follows, and the copier then reads that many bytes. The copy does not open.

**Cause.** A save sees only a copier that has the file open.

**Fix.** Not tried.

**Test.** `TestACopyWhoseSizeWasTakenBeforeASaveIsWhole`, which is expected to fail.
