# An import that a reorg has dropped silences a key, and both statuses say that it signs

Kind: wrong answer, and missed duties for up to 2,000 epochs.

**Promises.** P114 (`pool status` exits 1 if a validator cannot be shown to sign), Q62, P117, P71 (every reader has the same state) and B11. The reference says that `from_epoch` is after "the latest history that was imported".

**How it shows.** A key that signs is imported again with a `--first-epoch` that is 500 ahead, and the owner ends the command with Ctrl-C once the switch has a block. A reorg drops that mandate and switch, so the log never has them. All four members stop signing for the key until that epoch. `pool status` exits 0 and calls it `safe`, from an epoch in the past; its findings only note missed votes. Each operator's status exits 0 with no problem, and lists the key as `in_service`. `pool discard` finds nothing. `pool refresh` says "The new shares sign from epoch 1033", and they do not. A history that reaches into the future should do the same.

**Cause** (read). `sharedb.Contents.follow` raises `ValidatorShares.History` from the log's *head*, and saves it in the vault for good. P73 allows that a history counts from its block. But nothing lowers it when finality has left that block, and nothing reports it: both statuses take the first epoch from the log and the certificates, where this history is not.

**Repeats.** 3 of 3 (one in `checker/claims.py history`, with the discard and the refresh). The control, in which the reorg drops the mandate before any switch, passes.

The chain is the mock of `build-chain`: see [cancel-trusts-an-unfinal-cancellation](cancel-trusts-an-unfinal-cancellation.md).
