# L177: a pool folder that is restored to its own path writes a deposit again

**Status.** Open for a snapshot of the whole file system, and fixed for any copy.

**How it showed.** A backup was made while `pool create` waited. The command wrote its deposits, and the backup was later put back. The next run wrote `deposit_data.json` again, with a warning. An owner who sends both pays twice into one validator.

**Fix.** An empty file whose inode and time of change are hashed into `dealt-here.json`. No copy keeps those. A snapshot does, looks just like a kill, and gets only the warning.

**Test.** `TestAFolderRestoredToItsOwnPathWritesNoFreshDeposit`, and the marked `TestASnapshotOfThePoolsDiskWritesNoFreshDepositAgain`. [W1542](W1542.md) has the fix to try.
