# A second review of the pool's log

**2027-01-05 · commit ef5f1216 · [a later check](#a-check-of-these-fixes) found two more faults, since fixed**

**Result:** Eight findings, each fixed with a test and a planted bug. Three could get an imported key slashed after its stop, and one could lose a key. [One limit is left](#left-as-it-is).
The drawn histories pass before the fixes and after them, so they had caught none of the eight.

A reviewer who wrote none of it read what had come since [the first review](pool-log-review.md), at 1a490c57. The standing rule, placement, invitations and `pool serve` were left to another.

## What it found

The tests of 2 to 8 are in `internal/pool/coordinator/second_thoughts_test.go`, with real key managers and log keepers. Each finding's test failed before its fix.

| | Finding | Before | Now |
|---|---|---|---|
| 1 | **Slash.** The owner goes back to its old Prysm, and starts it at once, as the guide allows. The history had one block | see below | The history lists each slot of the pool's last epoch |
| 2 | **Slash.** `--export` took the history from before the import for the pool's own, once that key's stop was in the log, even with no certificate | "the history from before the import passes for that of an unfinished stop" | An existing file must cover the certificate of each of its keys |
| 3 | **Slash.** Whoever can write to the store, as on a PostgreSQL server, adds a stop's certificate with no handover | "the owner has the history …, and only 0 members keep under it" | A stored stop is verified when it is read |
| 4 | **Lose.** The proof of a withdrawn stop stays in the log. A thief of the guardian uses it again, with no keystore, and the members erase | "the validator is stopped for good" | A proof serves one mandate |
| 5 | **Stop.** A refresh of another validator, or `pool apply` of any other file, carried out an open stop, and exported nothing | the same | Only `pool stop` and `pool resume` carry it out |
| 6 | **Stop.** A stop from an offline guardian was logged with two members of four down. They were counted only for the draft | "operator 5 signs nothing from epoch 14 on", and no history | They are counted again before the entry |
| 7 | **Stop.** With one member dead and one behind the fence, the other two stored their limits | the same | A fenced member counts as absent |
| 8 | **Stop, and a share for a retired operator.** `pool apply --dropped` appended mandates up to the first that no longer fitted, such as any change of policy. So a stop, a move or a standing rule came back without its withdrawal | "the validator is stopped for good"; "the retired operator has got a share"; "the hot key may move seats again" | The command ends those again. Commands that touch a key refuse until it has |

Finding 1 was run on the database code of Prysm v7.1.6, with histories that were written by hand. The pool signs up to slot 319. Prysm was then asked for a block in each slot from 288 to 320.

| Prysm's database | The history lists | Prysm signs in |
|---|---|---|
| new | slot 319 | 320 |
| has a block of slot 5 | slot 319 | **288 to 318**, and 320 |
| new, or has that block | slots 288 to 319 | 320 |

Our test for it, `TestEachOfTheLastSlotsIsListed`, checks only what the file lists. No other client was tried.

## What held

These were read, and not attacked with new tests.

- **A stop beside a takeover or a restore.** A member's limit and its list of successors outlast both. A key that is dealt again after a forgotten stop signs nothing over that limit.
- **Freeing.** An erasure takes the mandate and a fresh answer of all of a member's nodes. Freeing closes open moves, and a freed key can still exit.
- **Top-ups and addresses.** A generated key is held to its first address, and to credentials of a known type. A further address waits for the delay, also when it is appended again. `pool sign` shows the address.
- **Each point checked once.** A threshold of points get the check of the subgroup. Every other point, and the nonce of a proof, must equal what is computed from those.
- **The second answer before an erasure, the retry rule, postponed moves and passes.**
- **Mandates and entries of version 1.** Each converter copies every field, and a record keeps the digest of the version that it was signed in.
- **The PostgreSQL store.** A lost session is never opened again, so no command writes without the lock. A reader copies one snapshot. No server was run for this review.

## Runs

| Run | At 1a490c57 | At ef5f1216 |
|---|---|---|
| `make histories`, seeds 1 to 10,000 | 0 failed, and every case came up | the same |
| `make leaving-histories` | seeds 20,001 to 24,000: 0 failed | seeds 1 to 10,000: 0 failed |
| `make rule-histories`, 3,000 seeds | not run | 0 failed |
| `TestPoolsWalkThrough` | not run | passed |
| `devnet interop --leave --slot 2s --epochs 4` | not run | no epoch missed, nobody slashed, all shares erased |
| `mutants/run.sh`, the 22 planted bugs in the changed files | not run | all caught |

## Fixed after the review

**A stop had no rehearsal.** In a resharing, a member that would refuse the watermark does not deal, and so nobody hands over. A stop has no dealing, and the pool only counted silent and fenced members.
With one member dead and another's clock or node wrong, the other two stopped at their limit, and no history was exported.

The pool now asks each member about the very watermark before it logs the stop, in the step `rehearse-stop`. `TestAStopWaitsForMembersThatWouldRefuseItsWatermark` fails without that. The runs above are from before this change.

## Left as it is

The proof in a draft that never reached the log is still good. Such a draft is the owner's own consent, and using it also takes the guardian's quorum, which can exit the key anyway.
[docs/safety.md](../../docs/safety.md#when-a-validator-leaves) says to destroy the draft before the keystore.

## A check of these fixes

Another reader, who had written none of it, read the fixes above, the rehearsal of a stop, and [the pace of a resharing](../decisions/pace.md). The last commit checked is `dd124dc`.
**Two attacks succeeded at that commit.** Each was run with real key managers and log keepers.

| | Attack | What happened | Cause |
|---|---|---|---|
| 1 | **Slash.** A stop is open. A thief has the hot key, and can write to the store. It logs a stop whose former members have made-up identities, and stores a certificate that those have signed | `pool stop` succeeds: "the owner has the history …, and only 0 members keep under it" | The fix of finding 3 checks the handovers against the certificate's own list of former members. Nothing compares that list with the log's |
| 2 | **Stop.** All four members store their limits, and answer a Handover step in time only if it has at most 8 questions | The command gives up after two attempts. All 20 validators stay at their limits, with no certificate | The pool insists only if it has heard a handover. In the test of smaller batches, one member always answers |

By reading, a later command does not cure the second case, since it begins with the first batch's size again. A longer `--timeout` does.

**Both are fixed in `de59226`,** by that reader's own patch, which a second reader has read. A stop's certificate now counts only if the log backs it, former members included.
The pool also insists if over f former members were too slow to answer. Each attack is a test, with a planted bug.
At that commit, `make histories` passed all 10,000, and every case came up. 3,000 histories of leaving and 1,500 with a rule passed too; their cases were not counted.

The reader found no way through the rest, by reading only:

- **A spent proof.** A proof has one encoding, so a thief cannot disguise an old one.
- **An earlier export, and the slots that a history lists.**
- **An open stop beside other commands, and mandates that were overruled.**
- **The rehearsal.** A member judges by the code of a handover, only for a stop that is open in its own log, and stores nothing.
- **The mender's suspects, and the records of applicants.**
- **The pace.** It changes only the sizes of batches. Each member still judges every watermark itself.

The planted bugs `leave-open-stop-stalls` and `handovers-are-retried-all-at-once` are caught.
