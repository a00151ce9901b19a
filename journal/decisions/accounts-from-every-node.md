# Accounts from every node

**2027-01-09 · after commit 9dc43b6c · holds**

**Result:** Each of a pool's nodes gives each epoch. If they differ, and nothing shows which is right, the epoch is a gap that names both figures.

## The problem

A booked epoch never changes, and [the bounds](accounts-without-guesses.md#bounds) let through any figure that is merely wrong.

## Options

| Option | For | Against |
|---|---|---|
| The first node that passes the checks, as before | one node's work | A possible wrong figure is paid out |
| Proofs from the state's root | needs no trust | Rewards have no proof, and to repeat them takes the whole state. Not built |
| Ask the second node only at booking | no more drafts | By then a node that prunes cannot answer. Not built |
| **A draft from each node** | A dispute outlasts pruning, so a person can still settle it | Every node does the work |

Clients differ in small ways, such as which ideal rewards they list. So the finer checks refuse no node. They only choose between nodes that differ: first by whether a node's answers fit each other, then by the majority. A block's value goes by the majority, and then by the balances and withdrawals that confirm it.

A node that has given nothing has no vote. So a sound node that is down from an epoch's end until its booking corrects nothing.

## Wrong guesses

- We expected the majority to be enough. With two nodes, 31 fields then ended in a gap. Those of the execution node nearly all show in the fee recipient's balance.
- The earliest of two activation epochs seemed a safe choice. But it is saved, and a false one would make booked epochs count as partial.

## Which node counts, and what no check notices

Every beacon and execution node gives each epoch. One that takes half an epoch longer than the first, that names more than the specification can pay, or whose figures contradict each other, is passed over. So is one whose own balances, with their withdrawals, have changed by just what another node says was paid. If the others differ, the majority counts, or the node whose state shows who owed an empty slot, or the one whose blocks' values show in the payments, the withdrawals and the bids' signatures.

**With one node**, no check notices these wrong answers, and they are booked. A second node mends them:

- a validator's activation epoch, or another validator's entry under its key
- the members of the sync committee, a block's sync bits, or a sync reward that is possible
- a block's reward, or an epoch's attestation rewards, that are possible, such as another epoch's
- who owed an empty slot, or a header's parent that skips a block
- some fields of a Gloas bid, and whom a transaction has paid

**With two nodes**, these differences are a gap. A third node mends them:

- a wrong reward, if the wrong node has pruned its balances before both nodes have given the epoch. No check can settle that
- those that only a whole state would settle, which are a [known issue](../../docs/limits.md#known-issues)

A reward that is too low by just a withdrawal is booked if the only execution node omits that withdrawal too. A second execution node, or a third beacon node, prevents that.
