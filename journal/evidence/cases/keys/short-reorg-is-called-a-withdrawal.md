# A reorg of one block fails a resharing with "withdrawn or dropped", although the command has seen its mandate become final
Kind: wrong answer
Takes: a reorg puts the mandate into the next block while the members deal
Breaks: docs/pool.md#pay-for-gas, "It resends a transaction that a reorg drops"
Seen: 2 of 2 runs, and once with `pool move` under drive.py; control 0 of 1

The command goes on to wait for the mandate's finality, which takes about 20 minutes on Ethereum. It then exits 1 for every validator: "another copy of the pool has withdrawn its mandate, or given it another; or a reorg has dropped it". None of that is so. The mandate is final and open, and the next `pool resume` carries it out with no guardian. A repeat of the command works too.

Cause (read): `keyjob.Job.follow` sets `errWithdrawn` at the first head that lacks the mandate. Only `Sender.Until` mends a reorg, and nothing looks at the failed jobs after it.

Fix to try: call `Sender.Land` before a job is judged by the head, and try it again if its mandate is back.
