# X569: an erased share lived on in `keys.vault.tmp`

**Status.** Fixed.

Case: erased-share-in-temporary-vault

**Found by.** An outside tester, on real processes.

**How it showed.** `splitkey password` was killed before its rename. The operator later erased its share, and `splitkey restore` brought it back from the temporary file.

**Cause.** Only the next whole rewrite removed that file, and a paged vault erases in place.

**Fix.** The folder's holder removes it, durably, before its first save.

**Cost.** None.

**Test.** `TestAnErasureLeavesNoSecretInTheCopyOfAKilledRewrite`.
