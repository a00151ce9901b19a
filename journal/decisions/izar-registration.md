# Registering for Izar, and crossing the fork in the lab

## The problem

Izar exits each validator that has no final registration. The chain ignores a bad request in silence, and does not check that a source and its target have one owner. The pool lacks the withdrawal address's key, so it can only write transactions, and look at what came of them.

## Choices

| Question | Chosen | Instead of |
|---|---|---|
| Where is the plan kept? | nowhere: it follows from the chain and the certificates. A Safe's owners may send half of a batch, or something else | a plan in the log, which would need repairs whenever the chain differed |
| How are registrations read? | from the node's whole state, as a stream that follows SSZ's offsets and keeps only what it needs | the contract's logs, which show what was asked, and not what the chain accepted |
| Who checks them? | the pool, and each member for its own keys. The proof of possession covers neither the VRF root nor the cap | the pool alone |
| What fee does a request pay? | 8 times the price, and at least 1 gwei | the exact price, which fails if the file waits for signatures |
| Does the lab share the pool's rules? | no: `lab/chain` and `pool/requests` each follow the specification, and tests compare them | one forecast, which would agree with itself |

40,000 validators of one address plan to 157 keys, and no operator of 600 gets more than 2.

**A departure from the design.** It forbids all registrations in the last 1,000 epochs. The danger is a *second* write that is not final at the fork. A first write can only help, so `--first-only` allows it. The person must say so, since an earlier file may still be on its way.

`--cap`, `--first-only` and `--accept-unaudited` are choices of risk. None gains anything that we could measure.

## Wrong guesses

- The lab's proposers first took turns, so that no key ran out of leaves for blocks. That hid two blocks of one key in a period. They are drawn again, and the dealer makes the lanes as wide as the draw needs.
- We looked validators up by their BLS keys after the fork. Izar's state has none, so every status was unknown. A later look-up of accounts made the same mistake, and `TestThePoolFindsItsValidatorsUnderIzar` now guards it.
- The lab showed the fork's exits a slot early.
- A key that would be spent by the fork stayed a target, and `register` wrote it again on each run. Its validator is now a source.

## What is left

No real beacon node has served these commands, and no Safe has run a batch. The pool writes no deposit for a leanXMSS key.
