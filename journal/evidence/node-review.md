# The review of rule 5, the clock and a beacon node's word

**2027-01-05 · commit 6267f85 · holds**

**Result:** Rule 5 and the rule for split heads held. The clock and the spares had five faults, and all five are fixed. The worst let a committee sign 1.87 s before a slot, although each member had a right clock.
One cost remains that no rule can remove: a shared spare whose clock jumps can lock a committee out while the chain does not finalise.

A reviewer who had written none of it attacked four things: the new rule 5, the new clock, all else that is taken on a node's word, and the rule for split heads.
The attacks on rule 5 and on split heads were made by reading the code against the proofs. The others were also run, mostly as whole operators in virtual time.

## Findings

| | Finding | The test, and what it showed | Fix |
|---|---|---|---|
| high | **Requests for the time overlap.** The answer to an earlier request carried a quick node's reading from the slot's own request. The slot then began before the slower node could answer, and that node had the only right clock. A start could be placed in the same way. The argument against a second plan allows 500 ms | `TestASlotWaitsForTheRightClockThoughRequestsOverlap`: the committee signed a RANDAO reveal 1.87 s before its slot | An answer says when its request began. Only a request that began in the slot can begin the slot, and likewise for a start and a signing limit |
| high | **A spare outvoted a node that rejects a bad chain.** Such a node shows only empty slots. After three, its operator went by the spare, which followed the bad chain. In the same way a lying spare spoilt plans in any run of empty slots | `TestASpareOnABadChainDoesNotOutvoteANodeThatRejectsIt`: 48 votes for the bad target, now 0. `TestASpareThatLiesThroughARunOfEmptySlotsCostsNothing`: 60 of 96 duties, now 96 | The first node that says it is in sync is asked too, and has the last word on the source and the target. The status names it if it dissents |
| medium | **An only node behind a cache that writes `Age: 0` gave no reading.** Varnish writes that even on what it passes through, so our advice would not have helped. We did not run Varnish itself | `TestAnOnlyNodeBehindACacheThatPassesAnswersThroughIsUsed`: 0 of 34 duties, now 34 | Such an answer counts as one with no `Date` header, and the warning stays |
| low | **The status hid a clock that keeps jumping.** A spare swung at random between 1.9 s behind and 0.9 s ahead. That cost one member 9 starts in 40 slots, and the committee 2 of 102 duties | `TestEachFaultShowsInEachView`: no concern named the node | The warning `node_clock_jumps` names the node |
| low | **A forgotten node's last reading was heard again.** A spare was an hour ahead at the start, and died. After its veto had lapsed, that old reading counted as a start | `TestAForgottenNodesLastReadingIsNoStart`: one start, now none | A node is forgotten before the readings are heard |

The simulation could not find the first. Its nodes answer a request together, so no answer ever held a reading from another request.

Two planted bugs, which ignore a jump of a node's clock, were no longer caught by their seed. One of them also passed the next 2,000 seeds. The simulation's check `unnoticed` now catches both.

**The second fix has a price.** Nothing tells a node that rejects a chain from one that is stuck and still claims to be in sync. Such a node now costs its member the attestations from the next epoch on, until a person acts.
A committee can carry that member, but it cannot take back a vote that helped to justify a bad chain. A rejecting node that fails, is slow or says that it is syncing is still replaced by the spare.

## What remains

**A spare's clock can cost duties with no veto.** All four members had a spare whose clock stepped one second ahead just before an epoch, and went back a slot later. Each took that for a start.
The epoch landed 0 of 17 duties. Without finality, nothing landed in the two epochs after it either, which is the lock-out that takes a vouch.

No rule can do better and still notice snapshots. Take a snapshot that is a second old, of a machine that also runs the first node. It shows the same readings: a steady first node, and a spare that has jumped.
Its twin may have planned and signed in the new epoch. [safety.md](../../docs/safety.md#beacon-nodes) had named only the veto, and now names the start too. Members should not share a spare, or should turn its clock off.

## Three cases that the author had left open

| Case | Judgement |
|---|---|
| `splitkey run` exits if every node names another network at the start | Sound. It is far more often a wrong URL than a lie, and the service file starts the operator again after 5 s |
| A stranger's index at both ends of a doppelganger check stops the key | Sound. A node that says so twice could as well call the key itself live, and that must stop the key. The pool imports it again |
| A spare's head counts only once the first node fails, or its head is over three slots old | Sound for the head. It was not for the source and the target: see the second finding |

## What held

**Rule 5, by reading.** Each clause of [`recovery/doc.go`](../../internal/core/recovery/doc.go) has its line of code. These attacks failed:

- A node swaps two validators' indices. Plans and lowest sources go by key, and a frame names the key's last bytes.
- A crash between a confirmation and its fsync, or between a report and its plan's. Each answer waits for the save.
- The signer records a vote while a report lowers the lowest source, or while a limit is set. The guard's lock covers both, and a fall names the epoch that it is for.
- A start epoch that has not begun, and then a second start with a slower clock. The first process reports the start epoch less one, and a vouch waits.
- A vouch on an emptied, set-aside or version 2 store, or on one whose only vote is in this epoch. It is refused, or gives no second plan.
- A liar's reports for other epochs, and its requests for confirmations. The most that they give is the lock-out that safety.md lists.

**The clock.** By reading: a skew that changes between starts, a far `Date` that is put right, and a stop near an epoch's edge.
Two runs lost no duty. In one, all members replaced their only node by a reload at three epochs' edges, without finality. In the other, every spare stopped and started each 1.6 s.

**Split heads, by reading.** A vote needs first-hand knowledge, or f + 1 votes by link or by signed report. A commit needs a quorum of votes, and a decision a quorum of commits or f + 1 claims.
So no way round the first honest voter was found. After an epoch's first slot, each member also holds the target against its own node's.

The pool's commands and the key manager were not attacked, since they are being replaced.
