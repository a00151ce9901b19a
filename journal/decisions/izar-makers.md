# Other operators as makers of a leanXMSS key: measured, and not built

## The problem

Four members make a key by MPC, and each sends 1.09 MB a leaf. At 20 Mbit/s that is 43 to 46 hours a key. A pool with one
withdrawal address needs 157 keys, and has the time. One with a key for each of many customers has not: two weeks allow about
1,100 keys, and 40,000 would take 509 days.

All figures are of 3fefb753, one run each, on four EPYC cores with simulated links and round trips of 100 ms. None has a proof.

## What four slow members can gain (calculated)

A leaf has 8.57 million AND gates that need messages, and each costs a bit from each member. CPU is 7 ms a leaf, so below a
gigabit only bits count.

| Each row adds to the last, at 20 Mbit/s | Hours a key |
|---|---|
| today (measured) | 46 |
| a full link | 35 |
| three bits a gate: a sumcheck replaces the checker's message | 26 |
| two bits: triples from seeds, under a new assumption | 18 |
| 8.5 leaves a period, not 12 | 12.5 |
| 17% fewer hashes, for 350 times the grinding | 10.4 |

So 4.4 times at best. Lazy subtrees fail because the root needs every top. Packed sharing has no room among four. Two Keccak
rounds a message have degree 4, and four members can evaluate 3. Garbling costs over 100 bits a gate.

## The makers

A forger needs many of a leaf's 80 chains, and the chains are independent. So each chain goes to another *maker*. The members
derive six keys for that chain from their mask keys, and get back its column of the table, masked. They hash no secret, and
download only the table. A maker is a committee that runs today's MPC, or a single operator. Tops stay masked until all
columns are fixed. Then one leaf in 256 is opened, checked, and left out of the tree.

| Members at 20 Mbit/s | Today | 20 committees at 100 Mbit/s | 80 single makers at 20 Mbit/s |
|---|---|---|---|
| leaves a second (measured) | 1.69 | 128, bound by the four cores | 301 |
| one key | 43 h | 34 min | 14.4 min (measured) |
| a member's traffic | 286 GB each way | 1.75 GB down | 1.75 GB down, 79 MB up |
| a maker's, for each key | | 14 GB | 86 MB |
| forgery by one liar | 2^159 | 2^159 | 2^145 |
| by two members, with honest makers | free, if they collude in the ceremony | 2^159 | 2^159 |
| by two makers | | 2^118 if in one committee | 2^134 |

Two verifiers accepted all 1,200 signatures of two such keys, and an opened leaf could not sign. A maker that spoiled 1,000
leaves was named; one that spoiled 16 was not. A partial takes 0.4 ms, and not 0.03.

## Why it is not built

It fails in another way. Today a coalition learns a few keys. With makers, a large one weakens most of them:

| Keys of 157 that fall to a random coalition (calculated) | 1% of operators | 5% | 10% | 15% | 20% |
|---|---|---|---|---|---|
| today: known outright | 0.09 | 2.2 | 8.2 | 17 | 28 |
| 20 committees: known, or under 2^80 | 0.001 | 0.38 | 7.8 | 39 | 92 |
| single makers: known, or under 2^80 | 0.001 | 0.08 | 4.8 | 50 | 119 |

That is a new assumption, which nobody has reviewed, under keys that are never replaced. Committees as makers only move the
MPC's 180 TB to fast operators, and giving those operators the keys themselves is as quick.

**The price of waiting:** makers draw masks by chain, so they cannot sign with today's tables. Keys that are made now would
need today's derivation kept beside theirs.

## If it is ever built

These rules are only argued.

1. No top is known before every column is fixed. Otherwise the last maker looks for a collision in 2^80 hashes.
2. An opened leaf is never in a tree. So any start of a member begins a new try, with a new salt and parameter.
3. A chain key goes to one maker only. A replacement needs new chain keys, so the certificate counts them for each chain.
4. The guardian's mandate names the makers. They are apart by the pool's labels, and none is a member of that key.
5. One key keeps its makers for all leaves. More makers only let a coalition pick its best leaves.
6. A making committee's seat learns three of a chain's six keys. Split each chain key between two disjoint pairs of makers.

[izar-makers.patch](izar-makers.patch) is the prototype, and applies to 3fefb753: `go run ./bench/chains -leaves 16384`, and
with `-committees 20 -maker-mbit 100`. It has no charters, identities, disks, timeouts or lying members.
