# A delegated key, and the API that uses it

## The problem

Every creation and every exit took the guardian. A pool that does both each day would keep its guardian online, and a thief of that key can take the fees and move every key.
So the guardian needs a weaker key to leave behind. That key lies beside the hot key, and the threat is a thief of both.

## Exits

The guardian's exit takes no record: its mandate is shown to the members.

| Option | Count | The owner sees a theft | Costs |
|---|---|---|---|
| No record, as for the guardian | none. A member could count only its own seats, and a restored one forgets | never: the thief keeps signed exits of the whole pool | nothing |
| A record, and members sign from the head | anew on each fork (`exitsOnHead` in the model) | unless a reorg drops it | gas, and a block |
| **A record, and members sign once it is final** | holds | always, about two epochs before any exit is signed | gas, and the wait for finality |

The first guess was the first row, since it needs no change to the fold. But the largest harm that this key can do is to exit every validator, and only a record bounds that.
A validator counts once, so a second exit of it, as for another index, needs no record and no wait. The guardian's exits still need neither gas nor finality.

## When a revocation binds

Creations need no rule of their own: the fold voids them, and closes those that are open. An exit is signed off the chain, so each member must find out.

| Member | Refuses |
|---|---|
| with a sound node | once it reads the revocation's block, final or not |
| whose node has stopped, or was restored | once its head is two epochs old |
| on a dead fork | once its finality lags by more than four epochs |
| whose node lies about finality | never; it counts as Byzantine |

Two wrong guesses:

- A recent head seemed enough, as for the guardian's exits. The drawn histories have nodes on dead forks, whose heads are recent for ever. The model got that step (`anyFinality`), and members now need finality too.
- Members judged an exit when its mandate was shown, and then signed for as long as the connection stayed open. That also outlasted the expiry of the guardian's own mandate. They now judge each exit as they sign it.

A revocation is a notice, so it needs no hot key and never goes stale. It names the key and is for good, since a thief could otherwise hold a signed renewal back.
A new hot key revokes every delegated key, so one command answers a stolen folder. So does a new guardian, since the old one may have been a thief.
A delegation does not wait for the delay: the guardian could give each order that it allows at once.

## Creations

- Each delegation has a chain of mandates of its own. On the guardian's chain, each creation would make an offline guardian's draft stale.
- An address comes with exactly one fee recipient. With two separate lists, a thief could give one customer's fees to another.
- The fold enforces the hard labels and a least size. A thief can still choose its friends among the listed operators. Drawing committees in the fold would not help, since the thief chooses the ids and the block, and could draw until it likes the result.
  Such a key is worth nothing with no deposit. So a folder makes, and writes deposits for, only what it has noted as its own order. The note covers the members too: an id alone can be read from a waiting transaction, and taken first.
- A thief can fill seats up to the count. `pool discard --revoked` frees them.

## The API

| Question | Choice | Rejected |
|---|---|---|
| What keeps a repeat from making validators twice | their ids are hashes of the idempotency key, so the log refuses | a table of keys alone, which a restored folder lacks |
| A job's plan | none: it orders what the log lacks of its ids | the folder's one stored plan, with which a failed job would hold up all later ones |
| Deposits of a job that has failed in part | none until all are there | a growing list, whose first part gets sent twice |
| Where jobs lie | encrypted files with a lock of their own | the store, which is locked for the whole of a job, and is a cache |
| Tokens | a second one, as a bearer's only | the page's token, which browsers keep and send by themselves |

Jobs run one at a time, because a command holds the folder until finality. That is the API's main limit: on mainnet, about four jobs an hour, of up to 2,048 validators each. The figure is computed from the time to finality, and was not measured.

## Checks

- `model/chainlog/delegation.go`: 573,525 states, and 17 controls that each break a property.
- `make delegate-histories HISTORIES=120`: none failed. The thief got exits in 116, and in 98 it asked a member with a faulty node after the end.
- `deploy/examples/pool-life.sh` passes with real processes in 133 s, through a kill of the service during a job.
- The mutants `delegate-*` and `api-*` are each caught, seven of them by the histories.
