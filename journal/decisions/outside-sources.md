# Outside validators as sources

## The problem

A pool on SSV or Charon has keys that never existed whole, so it cannot import them. The manual said to consolidate, and
the commands refused: `is no validator of this pool`. A registration that was edited by hand did carry such stake over
Izar, from 128 to 160 ETH. So only our checks were in the way. Today's consolidation needs one target for each 63 sources,
and some ten days of the whole network's churn for 40,000 validators. Izar needs one for each 255, and no churn.

## The options

| Option | For | Against |
|---|---|---|
| A flag on every command, as `--cap` is | no state | A forgotten `--cap` makes `check` fail. A forgotten list makes it **pass**, while the fork exits every outside validator. The status and `pool exit` have no flag at all |
| Take each validator that is registered into one of our targets | no state, and right in every folder | It misses just the case that matters: the file that was never sent |
| Put the list into the pool's log | every folder has it | a new record and a mandate, which 600 operators would read, for something that no signer needs |
| **A flag, which `create` and `register` save in `outside.csv`** | the check, the status and the guard of exits need nothing more | other folders need a copy, as they do of the certificates |

`pool request` never reads that file. `request exit --all` must not come to mean another program's validators.

An outside validator is a `Stake` like the pool's own, with no members. So it can never be a target, and every other check
is the same code: address, room, customer, pending withdrawals, finality, the contract's queue.

**Its customer is nobody unless one is named.** The first idea was to take the customer of the address's other validators.
That gives a pool's own stake, and all of its income, to the one customer that shares the pool's address.

**A source with a key of its own** is written over only once nobody counts on it. In one pass, a plan that had room for the
target and none for its sources would have exited those.

## Reading lists

A stray number is somebody's validator. So `1,234,567`, and two numbers on each of several lines, are refused. A row's key
goes before its `index`, which may only count rows. A key that the chain lacks is checked as a point, which tells a typing
error from a validator that was never deposited, as many in a lock file are. Errors never repeat the text, since a person may
name a file of secrets.

## What was run

`TestOutsideValidatorsOfTwoAddressesArriveAtIzarAsNoIncome` types the manual's commands for 40 validators in a lock file
and 24 in a key shares file. After the fork, two validators of ours attest with 1,344 and 800 ETH, and the accounts of the
five epochs around it equal the chain's own books. The accounts needed no change: they book rewards, and never a balance.
Charon's 17 sample lock files, v1.0.0 to v1.12.0, were read. No program of SSV's or Charon's was run.
