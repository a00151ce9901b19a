# S128: a second import was called done while its history had no proof, and a rerun never gave it one

**Status.** Fixed. These were the limits of [S126](S126.md).

**Found by** a reader of that fix, and then shown by a test.

**How it showed.** Two of four members did not say that they read proofs during a second import with more history. The command logged its watermark with no proof, and succeeded.
A rerun with all of them back logged nothing. So members that went back to a backup could sign under that history, as in [S125](S125.md).

**Cause.** A proof came only with a new watermark, and no step looked at whether the history had one in the end.

**Fix.** As its last step, the command logs its watermark again with a proof if the history lacks one, and else fails (`coordinator/fullerproof.go`).
That also covers a watermark that an earlier build or a thief has logged. The failed import still gives the members its certificate, since to withhold that would guard less.
`UNPROVED_WILL_DO` of [`imports.pml`](../../model/pool/README.md#importspml) finds the bug.

**Cost.** While over f of the key's members run v0.1.0, or the witnesses need the vote of one that does, an import that brings more history than an earlier one fails. So does one for whose proof a thief of the hot key has left no room.

**Limits.** The history of an import that has failed so, or that an earlier build has made, has no proof until the key is imported again with it: see [M56](M56.md).

**Tests.** `TestAFullerImportIsNotDoneUntilItIsProved`, which fails without the fix. Tests of second imports with two members on an earlier build now expect that failure.
