# Joining by a link

**2027-01-05 · commit 6454da5 · holds**

**Result:** A pool prints a link, and an operator runs one command with it. The link carries two signed files over pinned TLS, and admits nobody. `pool setup` takes four machines to their deposits with one command on each.

## The problem

Four operators and a pool took fifteen commands and eight copied files: `init`, `serve` and `run` for each operator, and `init`, `plan` and `create` for the pool.
The order mattered too. A pool's definition holds its first operators' records, so the records had to go one way before the definition could go back.

## Who calls whom

These options were weighed, and only the first was built.

| Option | For | Against |
|---|---|---|
| **The operator calls the pool** | works for an operator behind NAT, and for a pool that does not exist yet | the pool's machine needs an open port while it invites |
| The operator calls a running operator, which keeps the record for the pool | the pool needs no port | a new pool has no running operator. Every operator would store strangers' records |
| The link holds the whole definition | no connection | the record still has to go back. A definition of 600 operators is no link |
| A short code and a meeting server | easy to read aloud | a server that somebody must run, and that we would have to trust to stay up |

A pool with no port can lead one through `ssh -R`, or hand files over as before.

## What a link is worth

Our first plan was to have `pool invite` admit each operator as it came. That keeps the guardian unlocked for days, in a process that listens on the internet. It also makes a leaked link worth a seat.
So `pool invite` has no key at all. It saves records, and `pool add` admits them as before. A person compares an 80-bit code of the operator's identity in between.
A saved record is never replaced by one with another identity, or a stranger could swap it after that comparison.

`pool setup` does hold both keys, for the minutes that it runs. Its pool has nothing to steal until it has ended.

We thought of deriving both ends' TLS keys from one secret, which halves the link. Then every invited operator could pose as the pool to the others. The link pins the pool's key apart from its secret.

## What people do

| A person | Setup and join |
|---|---|
| presses Ctrl-C in `join`, deletes the folder, and comes again with the same name | a first operator holds its place only while its request waits |
| gives four machines the same host name, or puts them behind one router | the second is refused, and told which flag to give |
| mistypes an address | the question is asked again. All that can be checked is checked before the link is printed |
| runs setup again with a corrected withdrawal address | refused. The first version ignored the flag, and would have written deposits to the old address |
| stops setup after the pool is made, with one operator still lacking the definition | a second setup prints a new link, which only the first operators can use |
| gives the password through a pipe | each password is now read once in a command. `join` needs it twice |

`cmd/splitkey/join_test.go` does each of these but the last, and a test runs [setup.md](../../docs/getting-started.md) as written.
