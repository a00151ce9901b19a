# L964: a copy of a running operator's vault is damaged if a save falls between its size and its opening

**Status.** Narrowed, and open for several saves of which a later one writes a new file.

**Found by.** The author of the fix for [L567](L567.md), as what that fix leaves.

**How it shows.** A copier takes the size, a save follows, and the copier then reads that many bytes. The copy does not open.

**Cause.** A save sees only a copier that has the file open. Such a copy is byte for byte a vault that a disk has cut short, and that must not start as an earlier state.

**Fix.** `splitkey restore` takes any backup for an old one. So it now takes such a copy as the state before the save, and says so. At first, a save that erased a share took the up to 125 others of its page past the cut. Each share now keeps a spare in the page where it first lay, which no saved state needs, so a torn write of it harms nothing.

A file that is written whole had a single change, so a cut copy of it had nothing. A save that would so make the file longer now writes two: the state before it, less the secrets that it erases, and its own. A first draft did so for every rewrite, which would have cut copies that are whole today. The format is the same: v0.3.0's code opened such files as tidy, with and without a dropped leanXMSS key, and appended to them.

**What is left.** A cut copy needs `splitkey restore`, since it must not start as an earlier state. It has nothing if saves have made the file longer than the copier's size, and a later one has written it anew.

**The fix, which is not built.** We had thought that to serve every earlier size would mean never to compact the file. It takes only that nothing ever moves towards the file's end. Compaction then keeps the order of age: the identity first, and then each share with its certificate, in parts that open by themselves.
What was in the first n bytes, and is not erased, stays in the first n bytes. Whatever a validator gains later, such as a limit or a leanXMSS key, lies where it was appended. Today a rewrite is one sealed change, sorted by key, with all shares behind it.
That is a third version of the vault, with a migration, and it changes how the one file that cannot be replaced is erased and compacted. It was too large for the day. Meanwhile the manual no longer promises that `tar` or `rsync` may copy a live vault.

That a cut copy needs `splitkey restore` is no part of the bug. It loses nothing, and the same bytes may be a live vault that has lost confirmed shares.

**What failed.** We ended the file in 64 blank pages, so that its size ran ahead of its changes. The marked test passed. But no amount of room covers every save, seven other tests of the vault and the share database failed, and one of the commands' hung. One of the seven showed real harm: a power cut left a vault that counted as damaged.

**Cost.** An erasure writes up to one more page for each share. v0.3.0 takes a vault with spares for an interrupted one, and rewrites it. A rewrite that grows seals the vault twice.

**Test.** `TestACopyThatEndsWithinALongerRewriteIsSalvaged`, `TestACopyThatWasSizedBeforeARewriteOfNoMoreIsWhole`, `TestACopyThatEndsBeforeASaveIsRestored`, `TestACopyWhoseSizeWasTakenBeforeAppendsLacksOnlyWhatTheyErased`. `TestACopyWhoseSizeWasTakenBeforeASaveIsACutVaultAndIsSalvaged` has replaced a marked test which wanted such a copy to open as it is. Expected to fail: `TestACopyWhoseSizeWasTakenBeforeALongerRewriteHasItsSecrets`.
