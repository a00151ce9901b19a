# After a short reorg, a repeated `pool import` says that the import was withdrawn or dropped, gives no warning, and the key signs
Kind: wrong answer
Takes: an import is run again while its switch is not final, and a reorg puts that switch into a later block
Breaks: B15; docs/pool.md, "If a command is interrupted, run it again"
Seen: 2 of 2 runs; control 0 of 1

The repeat exits 1 within a second of the reorg: "another copy of the pool has withdrawn its mandate, or given it another; or a reorg has dropped it". The line "DO NOT RUN THESE KEYS ELSEWHERE", which other failures after a switch print, is missing. The next block takes the same transaction, and the key attests with no further command.

An owner who believes the message and restarts the old client later is slashed, as in suspects/discard-misses-killed-import. That step was not run here, and the manual forbids it.

Cause (read): the repeat's job is `keyjob.Finish`, which has no record of its own, so `Sender.Settle` does not wait. `Runner.countFinal` fails it at the first head without the switch. `Runner.Outcome` warns only if the head has a generation or `released` is set, and `Finish` does not set that.

Fix to try: set `released` for each job that was ever Logged. Wait until the switch is final or has expired.
