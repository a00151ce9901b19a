# L964: a copy of a running operator's vault is damaged if a save falls between its size and its opening

**Status.** Fixed.

**Found by.** The author of the fix for [L567](L567.md), as what that fix leaves.

**How it shows.** A copier takes the size, a save follows, and the copier then reads that many bytes. The copy does not open.

**Cause.** A save sees only a copier that has the file open. Such a copy is byte for byte a vault that a disk has cut short, and that must not start as an earlier state.

**Fix.** `splitkey restore` takes any backup for an old one. So it now takes such a copy as the state before the save, and says so. At first, a save that erased a share took the up to 125 others of its page past the cut. Each share now keeps a spare in the page where it first lay, which no saved state needs, so a torn write of it harms nothing.

A file that was written whole had a single change, so a cut copy of it had nothing. A first fix wrote two changes if a save made the file longer. That still lost a copy if saves had made the file longer than the copier's size, and a later one wrote it anew.
A rewrite now [lays the file out by age](../decisions/vault-by-age.md), so that nothing moves towards its end. We had thought that this needs a third version of the vault. It does not.

That a cut copy needs `splitkey restore` is no part of the bug. It loses nothing, and the same bytes may be a live vault that has lost confirmed shares.

**What failed.** We ended the file in 64 blank pages, so that its size ran ahead of its changes. The marked test passed. But no amount of room covers every save, seven other tests of the vault and the share database failed, and one of the commands' hung. One of the seven showed real harm: a power cut left a vault that counted as damaged.

**Cost.** An erasure writes up to one more page for each share. v0.3.0 takes a vault with spares for an interrupted one, and rewrites it. A rewrite reads the old file.

**Test.** `TestACopyThatEndsWithinALongerRewriteIsSalvaged`, `TestACopyThatWasSizedBeforeARewriteOfNoMoreIsWhole`, `TestACopyThatEndsBeforeASaveIsRestored`, `TestACopyWhoseSizeWasTakenBeforeAppendsLacksOnlyWhatTheyErased`. `TestACopyWhoseSizeWasTakenBeforeASaveIsACutVaultAndIsSalvaged` has replaced a marked test which wanted such a copy to open as it is. `TestACopyWhoseSizeWasTakenBeforeALongerRewriteHasItsSecrets` had the last mark. It has moved to the share database, which decides the layout. `TestACopyOfAnyEarlierSizeHasAllThatWasNotErased` is its general form.
