# An interrupted plan that another folder has discarded is ordered and made again
Kind: broken promise
Takes: a delegated `pool create` is interrupted before its mandate is final, and a folder with another store runs `pool discard`
Breaks: P69; W672: a plan stays only until "any folder's `pool discard` has withdrawn one" of its keys
Seen: 2 of 2 runs; control 0 of 1. v0.3.0 has it too

The discard says "Gave up what was planned for 2 validators". The first folder's next `pool create` orders both again, and writes two new deposits. If the first creation fails by itself, the plan is dropped.

Cause: `dropDiscardedPlan` needs `LoggedBy`, which `dropPlanIfMade` notes only at the end of a creation, and only if the mandate is final by then. Read.

Fix to try: note the log's last mandate when the plan is saved, and look for withdrawals since.
