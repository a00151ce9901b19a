# The pool's commands on the log

**2027-01-05 · commit 34b7bc1 · holds**

**Result:** A command reads the log, has the missing mandates signed, and carries out what the log has open. That last part is the same for a first run, a rerun, a second copy and a lost folder.
The store is an SQLite cache in a program of its own, so an operator pays nothing for it. The price: a resharing may wait for the next epoch to begin, and `pool create` and `pool exit` now need the guardian.

**Problem.** The registry was the pool's only memory, and each copy had its own. We wrote these tests first, and ran them on `bebf1ad`. Every operator is honest in all of them.

| Test, in `lab/virtual/commands_test.go` | Before | Now |
|---|---|---|
| Two copies import 12 keys at once | all 12 were dealt to two committees, and for 5 of them both committees had a threshold | one committee each, and both commands succeed |
| Two copies replace one operator at once | 9 of 63 duties landed, and running either command again did not help | all landed |
| A replacement is interrupted, the newcomer dies, and a member is restored | after the second run 0 of 50 duties landed, and the exit failed | the second run refuses; all land, and the exit is signed |
| One member is dead, and one has a clock a day ahead | 0 of 26 duties landed after the clock was mended | all land, since nobody has stored a limit |
| No finality, one member dead and one fenced | 0 of 12 blocks landed, the status said that 8 of 8 validators can sign, and a vouch did not help | every block lands, the status says 0 of 8, and after the pool's vouch the replacement succeeds |

The first two also run with real processes, in `e2e/copies_test.go`. On the old code the import failed in 4 runs of 4, and the replacement in 2 of 4.

## One way to carry out a mandate

The old coordinator stored how far each validator had come, and had about 250 lines that repaired this record after a restore.

| Option | |
|---|---|
| Keep such a record beside the log | Not built. Two truths would need the same repairs again |
| **Work out each validator's next step from the log and from what its members say** | Chosen. An `attempt` does that for every command |

So every command begins with a question to each member about each validator. A member's answer has no proof. It decides only what the pool tries, and the members' own rules decide what happens.

## The store

Measured with the certificates of 40,000 validators, three runs each, on a shared machine. The new figures are `BenchmarkALargePool`'s.

| | On disk | To save one change | To save all | To open |
|---|---|---|---|---|
| The registry, one signed JSON file | 181 MiB | 3.0 s | 3.0 s | 7.5 s |
| **SQLite** | 82 MiB | 0.004 s | 1.6 s | 0.9 s |

The statements are plain SQL, but only SQLite has run them. The plan is the one row that the hot key signs, because a guardian of one file signs it unseen.

**The driver must not be in an operator's memory.** Go cannot load a package later, so it takes a second program.

| `splitkey`, waiting for input | File | Resident (median of 9) |
|---|---|---|
| With the pool's commands linked in | 34.2 MiB | 27.1 MiB |
| **Without; `splitkey pool` starts `splitkey-pool`** | 26.1 MiB | 22.5 MiB |

`TestImportsKeepToTheFolders` fails if `cmd/splitkey` imports anything of the pool.

**Deposits are the one thing that the log does not know.** An entry for each deposit batch would still not say whether the money was sent. So the store notes which validators it planned, and which deposits it wrote.
A deposit of any other validator goes into `perhaps_sent_already.json`.

## When to name the watermark

The watermark is always the next epoch, so the handover and the commit must fit into the rest of this one. The old code could name a later epoch instead.
Now a command waits for the next epoch if less is left than its busiest operator may need, up to two fifths of an epoch. It also lets an epoch's first slot and a half pass, since the first block may bring a new source.
With epochs of 4 s and real processes, 21 seats moved in 3.6 s, and no attestation was lost.

We first let a second attempt wait in the same way. That was wrong, because by then some former members may have stopped for the logged watermark.
With one member dead and another restarting during the handover, 25 validators lost an epoch. Now the command asks again each second for its timeout, and waits only when it needs a new watermark.

## A guardian that is offline

| Option | |
|---|---|
| Three commands for every change: draft, sign, apply | A guardian of one file would be harder to use than before |
| **Sign on the spot with the keys at hand. If they are too few, write the draft and fail** | Chosen. Every command has both forms, and the code has one |

One draft holds all that a command needs. `replace` has the new witnesses, the retirement and the moves in one file, so the holders sign once. They sign again only if a newcomer turns out to be dead.

## What the ported tests found

- **Appending the dropped mandates again is not enough after a takeover.** If the members have erased their old shares, nobody can deal the dropped resharing again. The pool could then neither move the key nor exit it. `apply --dropped` now appends the sharings too.
- **A digest does not say whose sharing it is.** A thief of the hot key logged a funded validator's digest under another ticket, and the cluster file listed that key twice. Logged under the next generation, it would have looked like shares that everybody holds.
- **A member that came back dropped a certificate that reached it before its entries,** and never asked again. It went on with its old share until a link came up again.
- A deposit that was signed early in a command was lost with its job, when a later job for the same validator failed. The command then crashed.

`mutants/command-*.mutant` plants nine bugs in the pool's own guards, and each is caught. One survived at first: no test had a member miss only the commit of a resharing, before the key's deposit.

## `make key-faults` on the log

| Part | Result |
|---|---|
| A kill at every step, of every victim | Passed: 486 kills |
| `replace-300-seats.yaml` | Passed: 35,785 of 35,797 eligible duties, none slashed |
| `replace-three-liars.yaml`, first run | **Failed** the audit's liveness: 33,757 of 34,421 eligible duties (98.07%) |
| The same, once more, at a63b8fb | Passed: 34,347 of 34,420 (99.79%) |

The first run shared the machine with a run of 600 operators, whose load average rose past 600. It lost slots 72 and 73 (62 and 219 of 520 attestations), long after the commands had ended, also in committees with no faulty member.
The second run began when those operators had stopped, with the same scenario, seed and limits, and on later code. So starvation is the likely cause, and is not proved: the dead operator also returns at slot 68.

**Later, at `76e54db`, the same scenario failed for a real reason.** The liars' stalling made an epoch end in every attempt, and that always earned the batch another one. `pool replace` took over 160 s.
An epoch's end then earned another attempt only if the last one had finished a job. The command took 82 to 86 s, and the scenario passed four times of four.
[Another rule](dropped-entries.md#how-often-a-job-is-tried) has since replaced that one.

## Left open

- The log has no later operator records. A folder that has lost its store dials the addresses in the log, until those records are added again.
