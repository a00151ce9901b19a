# S127: an owner's history passed for a thief's if it followed the log's first proof in one entry

**Status.** Fixed. The fix of [S126](S126.md) had caused it.

**Found by** a reader of the key's life, with a test.

**How it showed.** In a pool with no proof yet, one command imported two keys: the first again and with more history, and the second anew. It died once its sharings were in the log.
The second key was then imported without its history. That succeeded, and its members started in epoch 13, although the log had a history up to epoch 52.

**Cause.** The command decided for each key whether to prove its watermark. So one entry had the log's first proof, and then a watermark with none, which counts as a thief's.

**Fix.** If one watermark of an entry must be proved, all are (`logOutcomes` in `coordinator/certify.go`). The log's rules are unchanged.

**Cost.** None: that entry shut out earlier builds already.

**Tests.** `TestAHistoryBesideTheLogsFirstProofIsKept`, which failed first.

**Attacked** afterwards. Only read, also for an import that takes several entries. Nothing was found.
