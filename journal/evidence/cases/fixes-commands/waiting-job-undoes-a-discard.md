# A job that waits for finality orders its validators again after `pool discard`, with no new request
Kind: wrong answer
Takes: finality stalls during an API job, and the owner runs `pool discard`
Breaks: P69; `pool discard` says that it has given those validators up
Seen: 2 of 2 runs; control 0 of 1. The script cannot be staged on v0.3.0, whose job keeps the folder's lock: the fix of C614 frees it

The discard says "Gave up what was planned for 2 validators". Within a minute the job orders both again, and ends as `done` with their deposits. The delegation is charged for four. A job that has failed stays failed until a client repeats it.

Cause: `Worker.Do` tries again after `ErrNoFinality`, and `planRequest` orders whatever the log lacks. Read.

Fix to try: fail the job if its keys were withdrawn between two of its own tries, other than by a bar. Or have `pool discard` name the running job.
