# L652: a restored snapshot wrote fresh deposits for active validators

**Status.** Fixed.

Case: snapshot-repeats-fresh-deposits

**Found by.** An outside tester.

**How it showed.** A snapshot of the pool's disk from before the deposits were written was put back. The next `pool create` wrote them again beside new ones, and said to send them all.

**Cause.** Only the folder's own records decided whether a deposit was fresh. A snapshot restores all of them, with the inode that tells a copy from the original.

**Fix.** A key that the chain's registry or queue has is owed no deposit. A key that an earlier command has made counts as fresh only if a beacon node with a recent head has just shown it in neither. If no node can say, its deposit goes to `perhaps_sent_already.json`. No program can see a file that was handed on and is not sent yet, so such a deposit is still reported with `"new": false`.

**Cost.** Three requests to the beacon node, one of them for the whole queue, when a command finishes an earlier one's keys.

**Test.** `TestASnapshotWritesNoFreshDepositForAStakedKey`, and the mutant `deposit-fresh-with-no-look-at-the-chain`.
