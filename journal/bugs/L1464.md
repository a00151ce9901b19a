# L1464: `splitkey backup` destroyed an erased share that the earlier file had as pending

**Status.** Fixed. Found by an outside tester. Case: backup-destroys-an-erased-pending-share.

**How it showed.** Members backed up during `pool create`, when the status first asks. After a refresh two went back to those files, and the other two replaced theirs. No generation then had three shares, and the key was lost.

**Cause.** `ErasedFrom` looked only at the file's certified shares.

**Fix.** A pending share that a later generation has replaced counts as erased too. The kept file is now named after its bytes, since two backups with one fingerprint can differ in their pending shares.

**Cost.** Such a file is kept, for its owner to destroy.

**Test.** `TestAShareThatWasPendingInACopyCountsAsErasedOnceItIsReplaced`.
