# L788: a stopped key whose members were gone blocked all later books

**Status.** Fixed. Found by an outside tester. Case: stopped-key-blocks-all-books.

**How it showed.** In a folder without the stop's certificate, every later epoch was a gap.

**Cause.** The fix of [L761](L761.md) doubted the stop's epoch, and no later tenure ended that doubt.

**Fix.** Such a stop counts as on time again. What that leaves open is [W789](W789.md).

**Cost.** As W789.

**Test.** `TestAStopThatNobodyShowsBlocksNoBooks`.
