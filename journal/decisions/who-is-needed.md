# Which committees a stop must spare

**Problem.** `--can-stop` and `pool waves` each guessed who signs, and took what they missed as unneeded. Six finds came of that: [M3600](../bugs/M3600.md), [M3601](../bugs/M3601.md) and [W3603](../bugs/W3603.md).

**Rule.** A committee counts unless something shows that it will not sign: a successor that has begun, an exit with no sync seat, or a key that the pool has given up.

## One list or two

The aim was one function for both. There are two, one for each source. An operator knows its own shares, their limits and the chain's statuses, also while it cannot read the log: `Snapshot.signers`. A pool knows the log, and asks the members how far a handover is: `Validator.CommitteesFrom`, which an operator also uses for a retired guest. A common type would have held only the members. One drawn test holds both to the same invariant.

## Options

| Question | Chosen | Rival, and why not |
|---|---|---|
| A validator with no attestation yet | its members' links, reservations and own word count | To want an attestation says no for as long as the queue of deposits lasts. To forecast the activation trusts a status that is up to 32 slots old |
| A validator that has stopped already | no excuse | To weigh known reservations first mends the case that was found. But with two members on each side of a cut, one on each side would still hear yes. Nothing tells that cut from two dead members |
| An exited validator | counts while it has a seat in this sync committee or the next | Until its withdrawal: a dead member would then hold up all others for over a day, with no duty at stake |
| A stuck fellow | its profile names an old head | A head in the answer to a claim costs no frame, but a dry run asks nobody |
| The carrier of a detour | the detour's end tells the last carrier that stays | Each carrier objecting by itself would hold all five others of a committee of seven for one broken route |

## What failed

The first form for detours used the profile alone, which is sent once a slot. In one of ten draws the carriers asked one after another within a slot, all heard yes, and 0 of 11 duties landed. The answer to a claim now says it too, and counts on no carrier that has asked before.

The rivals were reasoned about, and not built.
