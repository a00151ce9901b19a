# A job orders its discarded validators again when the service is started
Kind: wrong answer; the fix W693 is incomplete
Takes: the manual's steps. "For an urgent command, stop the service", run `pool discard`, and start the service
Breaks: P69 (`pool discard` withdraws each mandate with no switch)
Seen: 2 of 2 runs; control 0 of 1. Another control failed in its set-up

`pool discard` gave up the job's 2 validators. After the start, and with no new request, the job ordered them again, became `done` and offered 2 deposits. The delegation then showed 4 as created.
So an owner cannot end a job by the manual. W693's entry names a restart as unseen, but it is marked as fixed, and neither the README nor docs/ has the case.

Cause, by reading: `pausedAt` is a local variable of `Worker.Do` (internal/pool/api/work.go), so after a start `checkNoDiscardSince` gets zero.

Fix to try: keep the log's length of the first try in the job's file, and clear it when a client repeats a failed job.
