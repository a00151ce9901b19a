# L177: a pool folder that is restored to its own path writes a deposit again

**Status.** Open.

**How it shows.** A backup is made while `pool create` waits. The command writes its deposits, and the backup is later put back. The next run writes `deposit_data.json` again, with a warning. An owner who sends both pays twice into one validator.

**Tried.** An empty file whose inode and time of change are hashed into `dealt-here.json`. No copy keeps those, though a snapshot of the file system does.
The coordinator's crash tests stand in for a kill by copying the folder and putting it back, so they then failed. They need a kill that keeps the files first.

**Test.** `TestAFolderRestoredToItsOwnPathWritesNoFreshDeposit`, marked.
