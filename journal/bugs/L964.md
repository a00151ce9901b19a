# L964: a copy of a running operator's vault is damaged if a save falls between its size and its opening

**Status.** Narrowed, and open for a save that writes a new and longer file.

**Found by.** The author of the fix for [L567](L567.md), as what that fix leaves.

**How it shows.** A copier takes the size, a save follows, and the copier then reads that many bytes. The copy does not open.

**Cause.** A save sees only a copier that has the file open. Such a copy is byte for byte a vault that a disk has cut short, and that must not start as an earlier state.

**Fix.** `splitkey restore` takes any backup for an old one. So it now takes such a copy as the state before the save, and says so. At first, a save that erased a share took the up to 125 others of its page past the cut. Each share now keeps a spare in the page where it first lay, which no saved state needs, so a torn write of it harms nothing.

**What is left.** A file that is written whole has a single change, so a cut copy of it has nothing. A rewrite shortens the file as a rule, but not after a large batch, or on a file system with no leases.

**What failed.** We ended the file in 64 blank pages, so that its size ran ahead of its changes. The marked test passed. But no amount of room covers every save, seven other tests of the vault and the share database failed, and one of the commands' hung. One of the seven showed real harm: a power cut left a vault that counted as damaged.

**Cost.** An erasure writes up to one more page for each share. v0.3.0 takes a vault with spares for an interrupted one, and rewrites it.

**Test.** `TestACopyThatEndsBeforeASaveIsRestored`, `TestACopyWhoseSizeWasTakenBeforeAppendsLacksOnlyWhatTheyErased`. Expected to fail: `TestACopyWhoseSizeWasTakenBeforeASaveIsWhole`, `TestACopyWhoseSizeWasTakenBeforeALongerRewriteHasItsSecrets`.
