# Several beacon nodes

**2027-01-04 · commit 3344539 · holds, except its rule for clocks: see [time](time.md). Since [a node's word](a-nodes-word.md), a spare with a newer head is no longer asked before a healthy first node**

**Result:** An operator asks the next beacon node after 1/48 of a slot, and every node's clock counts for the fence. With a hanging node all attestations still landed, in a median of 61 to 68 ms.

An operator whose node dies is a faulty member until the node is back. With a spare it should miss nothing, even if the first node
fails with our request in its hands. A dead node is easy, since the connection breaks. A hanging one looks like a slow one.

## When to ask the next node

Four real operators, one of them dead, so that every duty needs operator 1. Slots of 2 s, a deadline of 1.5 s. The four designs differ in one
number, the delay before the next node is asked (`moment`, given to `hedged` in `internal/beacon/client.go` at `6f421fa`), so we changed that number and kept no copies. Three runs each, on a busy machine.

- *Hang* is `TestBeaconNodesFailMidDuty`: the node is stopped by SIGSTOP as the request for attestation data reaches it.
- *Stale spare* is 20 slots with a second node that gets each block 1.2 s late.

| The next node is asked | Hang: attestations landed | their slot's median, ms | Stale spare: right heads, of 92 | round changes |
|---|---|---|---|---|
| only after an error | 0 of 4, each time | | 92, 92, 92 | 0, 0, 0 |
| after a quarter of the deadline | all | 387, 395, 382 | 92, 92, 92 | 0, 0, 0 |
| **after 1/48 of a slot, here 50 ms** | all | 68, 61, 65 | 92, 92, 92 | 0, 0, 0 |
| at once | all | 19, 16, 31 | 92, 88, 84 | 0, 6, 12 |

A killed node cost nothing that we could see in any design. Asking all at once is fastest, but the quickest node is not always the one that has the block,
and every node would build every block. So we ask the node with the newest head, and hedge early: we ask the next node too after a short delay. A hang costs that delay once, since the hanging node is then asked last.

The test also hangs a node on the request for a block. That proved less than we meant it to: the block landed in every design, even the first,
since a member needs no block of its own unless it leads.

## Whose clock counts

The [fence](fence.md) relies on the beacon node's clock twice. The clock is a lower bound when it says that a slot has begun, so that we may sign in that slot.
The clock is an upper bound when it places or lowers the fence. The node is the only guard against the case that all members' clocks are wrong together.

- *The first to answer*, as for other questions: one wrong node out of several is then enough. A spare would make an operator less safe.
- *The one that agrees with our clock*: worse, since a node is then ignored exactly when it shows that our clock is wrong.
- *A majority*: two nodes have none, and nodes on the operator's own machine share its time service.
- **All of them**: the earliest says what has begun, and the latest where the fence stands. This was the only one built.

So with several nodes a head event no longer shows that its slot has begun, and each slot with duties costs one small request to every node.
`TestOneOfTwoBeaconNodesCannotBearOutClocksThatRunAhead` fails if either half of that is taken out. The price is that one node with a wrong clock stops its operator.

A node that does not answer within the hedge cannot be waited for. (Since `4846cf0` a spare gets more time at a start: P2 in [review.md](../evidence/review.md).) For an epoch the silent node still counts, by the slots that its clock can have reached since
its last answer. That estimate is accurate only to a slot.

## What we got wrong

- A hanging node still cost duties in the first version. If the other node refused once, we waited for the hanging one until the deadline and never asked again.
  And one refused submission held up all later ones, for up to 8 s. We found both by reading, and the first now has a test.
- One rate limit served all warnings in the log, so a dead spare hid the troubles of the node in use.

## What Prysm does

- Prysm says `el_offline: true` while all is well, so that field is ignored.
- `sync_distance` is an unsigned difference, which by its source wraps around if a block comes early. We check the sum, not the parts.
- In epochs 0 and 1, and before genesis, the dependent root is the genesis block's, in duties and in events alike. Next epoch's proposers come with
  this epoch's root, so they are fetched once more after their epoch's first head. Nothing is withdrawn meanwhile.
- The last client to prepare a validator wins. A stray validator client with our keys had all our blocks refused for their fee recipient.

Four operators with 24 of 64 validators ran against Prysm with 3 s slots, across the change from Electra to Fulu at slot 64. From slot 33 to 118 none logged a
missed duty, all 31 of our blocks were in the chain, and every block had all 512 sync bits. Earlier in that run the whole machine stood still for a minute,
and the operators waited out that epoch behind their fences.

## The cost with one node

A calm slot needs no more requests than before: a head event that is not optimistic shows that the node is in sync. New are one request an epoch, for fee recipients,
and four every 32 slots. CPU a duty in ms, 12 operators, 64 slots, before and after `738eec3` side by side:

| | Before | After |
|---|---|---|
| 600 validators | 7.9, 7.8, 7.4 | 7.9, 7.9, 7.6 |
| 12 validators, nearly idle | 75.8, 73.1, 64.8 | 80.5, 81.1, 67.6 |

The second row comes to 0.16 ms more for an operator in each slot, on 2.2 ms.
