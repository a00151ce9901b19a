# A missing input refuses

**2027-01-08 · holds**

No zero value, nil hook or answer that reports a loss clears a key. The old client's last vote postpones a doppelganger check, and costs other imports no time.

## Witnesses that report a loss

A start's hearing counted every answer, also one that said `Lost`. With two such witnesses of four, restored members voted after a stop.

| Option | |
|---|---|
| Treat that answer as an error | Passes the test that showed it. It leaves two holes of the same kind: the asker counts its own log whatever it has lost, and a witness whose log is from before it became one gives a bystander's brief answer, which has no such flag |
| Leave it out of the count, wherever it comes from (chosen) | Closes all three. The answer's lock still raises a doubt, and the status can name the witness |

The cost widens [M20](../bugs/M20.md): a restored witness counts as away until it has heard 2f + 1 others.

## Zero values

| Input | Before | Now |
|---|---|---|
| a pool id of zero | cleared | never cleared, even by a vouch |
| a nil hook of the chain follower; no `HeardLog` | the guard was skipped | the check fails with an error; the witnesses count as unheard |
| a zero doppelganger state | may sign | an open check |

The vault keeps its numbers, where 0 means passed, and the encoder swaps the two states. A new version of the entry would have bought nothing, and would have shut the last release out of the vault.
Wrong guess: that only stored validators were read. A member with no record of a key read the zero state when it judged a handover, and three tests showed that. It now asks whether it knows the key.

A dealer's keys get the id of the run's pool. Its log does not list them: that would put some 12 MB into each of 600 folders for 40,000 keys, and a start reads only later generations there. So a benchmark with a dealer pays for the hearing, but not for folding a long log.

## The old client's last vote

A node that counts a vote in the epoch of its block shows the last vote in the check's first epoch.

| Option | Cost | Tests that failed |
|---|---|---|
| Begin every check an epoch later | every import waits 6.4 minutes more. Fault tests keep their clocks while the import's moves, so some that still pass might test nothing | at least 11, most by their timing; one ended its package's run |
| A sighting in the first epoch postpones the check (chosen) | only that import waits. The low watermark's source is one higher | 7, each by that source's value |

Both tell of a client that still runs an epoch later than before. The first form of the second option let f + 1 verdicts end a postponed check. A liar and one member with a blind node could then clear a member that had seen the client run. So a postponed check took no verdict until the member had seen a quiet epoch itself.
That left the same hole one step on, as [a second reading](../evidence/input-and-start-attack.md) found: a member that missed the second epoch detected a later vote, which f + 1 verdicts overrule. Now the first sighting stands until a quiet epoch, and yields only to 2f + 1 verdicts, whose givers sign anyway.
[The model](../../model/lastvote/lastvote_test.go), which now has [the later rule](members-handover.md), then had 418,793 states, and six controls that fail. It was written just after the code, and at first let no verdict end a detection, which hid that hole.
