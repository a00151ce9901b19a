# W1244: a withdrawal that another folder of a shared store repeated was called new

**Status.** Fixed.

Case: second-folder-repeats-a-withdrawal

**Found by.** A tester.

**How it showed.** Both folders wrote the same set with `"new": true`.

**Cause.** Each looked only in its own `requests/`.

**Fix.** The store lists each set of withdrawals, until a folder that has written it finds it moved away. The same set is a repeat, and one that overlaps it a `conflict`.

**Cost.** A new record in the store, and a mark for each set in `requests-here/`.

**Test.** `TestFoldersThatShareAStoreKnowEachOthersWithdrawals`.
