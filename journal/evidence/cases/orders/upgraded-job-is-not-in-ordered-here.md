# A job that v0.3.0 left unfinished is stranded by a new store, although the pool has upgraded
Kind: broken promise; the upgrade never fills `ordered-here.json`
Takes: a job that v0.3.0 ordered and did not finish; after the upgrade, a lost `pool.db` or a move to PostgreSQL (`--shared`)
Breaks: P24 (a lost `pool.db` is rebuilt), P111 (the same request resumes a failed job), P151
Seen: 2 of 2 runs, one with `--shared`; control 0 of 1

A member was down, so the job failed on v0.3.0, and again after the upgrade. `ordered-here.json`, which the changelog says to back up, still did not exist. With a new store and all members up, each repeat failed with `ordered_elsewhere`. `pool create` with the guardian and `pool resume` exited 0 and made nothing.
The control orders the job with the new programs, and finishes after the same loss.

Cause, by reading: only `Notes.AddOrders` (internal/pool/folder/ordered.go) writes the file, and only with the digests of a new order. Those that v0.3.0 has sealed in the store are never copied.

Fix to try: when a writing command finds sealed orders that the file lacks, add them.
