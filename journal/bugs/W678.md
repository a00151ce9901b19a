# W678: in a new folder, `pool create` failed over active validators

**Status.** Fixed.

Case: rebuilt-folder-cannot-create, second-folder-create-fails-after-resharing

**Found by.** An outside tester.

**How it showed.** It counted active validators as made, wrote their deposits again, and failed each time for one that had been reshared.

**Cause.** It believed the chain only for a key that the store had a row for.

**Fix.** As for [L652](L652.md): a key that the chain has is owed nothing.

**Cost.** None beyond that.

**Test.** `TestARebuiltFolderOwesActiveValidatorsNothing`.
