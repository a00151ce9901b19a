# A pool of 400,000 validators

**2027-01-08 · holds, and misses most of its targets of time**

**Problem.** Every operator kept the whole pool in memory. A status asked each member about each seat, and each change verified and wrote the whole cluster file again.
The hot key's allowance of 256 MiB barred 400,000 keys with ten refreshes. [The figures](../../docs/performance.md#large-pools) are the present ones.

## An operator's state

| Option | Against it |
|---|---|
| A compact form in memory | Still about 150 bytes for each validator |
| One sorted file, written anew | An estimated 3 GB of writes for a newcomer |
| A log-structured tree, by ticket | An estimated 15 µs for each look, in every fold |
| **Pages of 64 positions on disk, and an index of fingerprints** | About 16 bytes for each validator stay in memory |

A snapshot and each stored verdict count only under the signature of whoever made them. A damaged one is recomputed.

## Each change's gain

Each figure is one run, on four cores of a busy machine.

| Change | Before | After |
|---|---|---|
| One glance for many seats, kept connections, a faster codec: status at 40,000 | 13.8 s, 28 s of CPU, 613 MiB | 3.4 s, 7.7 s, 372 MiB |
| The same for the page | 12.0 s, 708 MiB | 2.8 s, 442 MiB |
| The planner's queues: a plan of 1,000 at 40,000 | 5.0 s | 2.3 s |
| Proofs on all cores: a first fold of 40,000 | 39 s | 12 s |
| Writing to Argon2's pages first, in a program by itself | 1.1 s | 0.65 s |
| Sorting no keys, and looking up on all cores: status at 400,000 | 13.7 s | 9.9 to 10.9 s |
| Finding the full labels once for each seat: a plan of 400,000 | 24.9 s | 16.8 s |
| Giving free pages back: status at 400,000 | 722 MiB | 629 MiB |
| [A window of erasure proofs](../bugs/M270.md): the operators' CPU for 3,000 seats | 393 s | 251 s |

Side by side with 943b0e31, at 1,000 keys: `pool create` takes 6.4 s of the command's CPU for 10.6, and 31 s of the operators' for 23. A refresh takes 6.5 for 12.5, and 52 for 85.

**Wrong guesses.** A memo of Ed25519 signatures, and asking for proofs once in a slot, showed no gain in a replacement: a stalled erasure took whatever time was free.
Asking for rewards in parallel parts would suit the benchmark, but a real node replays a state for each request, so it was dropped.

## What is missed

| Target | Measured | What is left |
|---|---|---|
| Status, page, plan and add in 1 s at 40,000 | 2.3 to 3.6 s | 2,000 handshakes take about 2 s of the command's CPU, and Argon2 1 s |
| The same in 3 s and 500 MiB at 400,000 | 3.2 to 14 s, 558 to 946 MiB | the node's JSON (3.7 s of CPU), the collector (2.5 s), and cache misses in maps by key |
| 3 ms of the command's CPU for a new key | 4.0 ms at 3,750 keys, vaults included | about 2 ms are pairings and signatures |
| 3,000 seats in 60 s | 109 s | five operators shared four cores, and each took about 50 s of CPU |
| A refresh of 40,000 in 10 minutes | not run | 52 ms of the operators' CPU for each key, at 1,000 |
| A newcomer in 10 s beside its proofs | 3.5 s at 40,000, and 30 s at 400,000 | fetching and folding take turns on one core |
| It reads 1.2 times the log | 2.06 times | the execution API sends hex |

`cluster.json` is still copied whole by each command that changes it. With epochs of 8 s, one replacement of 3,000 seats gave up on 297 overdue handovers, before M270's fix and the vault that appends.
