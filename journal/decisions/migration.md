# A migration in which the order of upgrades does not matter

**2027-01-08 · holds**

**Result:** The chain decides where the old log ends. An upgraded witness signs the last entry of its copy, and the guardian's first record with 2f + 1 such signatures opens the pool's lane.
The earlier release has no part in it, and it takes one mandate where the first design took two.

**Problem.** At first the old witnesses voted on a closing mandate, and the lane hashed that entry. But operators upgrade when they like.

- Once over f witnesses had upgraded, the log could never close, and no key could move or exit.
- A pool with no lane had no view, so a restart of all members needed a person. Its commands all failed.
- The old witnesses did not know that the log was closed. One more entry took the start check from each of them for good.

The controls `closesByVote`, `waitsToOpen` and `strictVault` of [the model](../../model/chainlog/migration.go) are those three.

## Options

Only the last was built and searched. The others fell by argument.

| Option | Verdict |
|---|---|
| A witness refuses to start until the log is closed | It costs duties, and stops a restored witness too |
| The new release keeps the whole vote | It keeps what the cut-over deletes |
| An upgraded witness casts one last vote, for a closing entry, and remembers it | A killed command, and an entry that turns up late, split the votes for good. A restored witness votes twice, and makes a second lane |
| The lane hashes the old log's head, whatever that is | 2f + 1 restored members with the same short log agree on an empty lane, and sign beside their successors |
| The guardian alone names the end, on the pool's own lane | A replaced guardian names an end at which it was in force. Or a made-up end stops every reader |
| The old log goes on the chain, whole | Gas for every entry, and it still needs somebody's word that no entry follows |
| **The guardian names the end, with the signatures of 2f + 1 upgraded witnesses** | Chosen. A witness remembers nothing, since the lane takes one opening |

## What follows from it

| Rule | Control |
|---|---|
| A witness signs only once it can vote no more. So at most one entry can follow the end, and an honest signer is locked on it | `signsWhileOld`, `fewEnds` |
| A reader with more or less of the old log stops at the opening, and folds again from that end. Its vault may be one entry ahead | `ownEnd`, `strictVault` |
| A lock that moves or imports a key needs the guardian's word | `pastALock` |
| Before the opening, a view needs a lane with no opening that may count for others. A short log takes the true opening for void | `viewsAnyLog` |
| It also needs 2f + 1 witnesses, of either release, to have shown no further entry or lock in the start's epoch or later | `hearsNobody`, `ignoresLocks` |
| No opening counts after such a one, which [its lineage](../bugs/S170.md) shows. A short log would take a second one for the first | `opensAgain` |
| A logged move with no certificate becomes a switch that lies before the first record, so every view shows it | `liftsFence` |

The first design refused to close beside an open move, a waiting mandate or a standing rule, and sent the user to the earlier release. That release can do nothing once the witnesses have upgraded, so each refusal was a trap of the same kind.
Those now end with the old log, and the command names them.

The price is [M161](../bugs/M161.md).

## Wrong guesses

- **"The old log has the hot key."** A new hot key was only a notice until the next entry, and the closing entry used to carry it. Now operators and the pool read the old notes, and the opening names the key.
- **"A fresh head is enough for an exit."** Before the opening the old log names the guardian. So a member first compares that log with f + 1 other operators, and copies no policy from a shorter one than its vault has seen. This was argued, and is not in the model.
- **"An unfinished move needs no word."** The members kept what they had noted of it before the opening, since its word had not changed, and handed nothing over. It now has the opening's word.
- **"Three entries fit the model."** That took 5.8 million states, in which the rules held, and over a minute. It has two entries and 840,448 states.
