# L964: a copy of a running operator's vault is damaged if a save falls between its size and its opening

**Status.** Narrowed, and open for a save that erases a share.

**Found by.** The author of the fix for [L567](L567.md), as what that fix leaves.

**How it shows.** A copier takes the size, a save follows, and the copier then reads that many bytes. The copy does not open.

**Cause.** A save sees only a copier that has the file open. Such a copy is byte for byte a vault that a disk has cut short, and that must not start as an earlier state.

**Fix.** `splitkey restore` takes any backup for an old one. So it now takes such a copy as the state before the save, and says so. The identity is always there. So is every share, unless the save has erased one: the up to 125 others of its page have then moved past the cut.

**What failed.** We ended the file in 64 blank pages, so that its size ran ahead of its changes. The marked test passed. But no amount of room covers every save, seven other tests of the vault and the share database failed, and one of the commands' hung. One of the seven showed real harm: a power cut left a vault that counted as damaged. A whole fix needs a layout in which a share never moves, and the [decision](../decisions/paged-vault.md) says why shares are not wiped in place.

**Cost.** None.

**Test.** `TestACopyThatEndsBeforeASaveIsRestored`. Expected to fail: `TestACopyWhoseSizeWasTakenBeforeASaveIsWhole`.
