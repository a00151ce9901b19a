# Rounds that fit a deadline

**2027-01-04 · commit 509eb46 · holds, except that an attestation now begins with a [round with no leader](first-round.md), and that a late member [no longer asks early](split-heads.md)**

A block's rounds now have [timers of their own](bulk.md#the-timers).

**Result:** A round lasts the time left divided by f + 2, within bounds, so that f faulty leaders and one honest leader fit before the deadline. For a committee of 7 and a deadline of 4 s, that is 500 ms to 1 s.

**Problem.** The QBFT paper keeps members in step with timers that double each round, and promises to finish some time. A
duty has 4 s, of which the wait for the block can take 2. In what is left, f faulty leaders, an honest one and the partial signatures must fit.
Members also open the duty at different moments, since the block reaches them at different moments.

These choices were made on paper, by working through the worst timelines. The tests that are named check them now.

**How long a round lasts.**

| Option | Worst case, committee of 7, block at 2 s, two dead leaders |
|---|---|
| 2 s (SSV) or 1 s (Charon) | the third round starts at or after the deadline: a miss |
| a fixed 500 ms | fits, but a first round under load is cut short for no reason when the block came early |
| the time left / (f + 2) | 500, 375, 281 ms: the honest leader gets the shortest round, too short for three 100 ms hops |
| **the same, but at least (deadline − wait) / (f + 2) and at most deadline / 4** | 500 ms each; 1 s each when the block was early |

`TestEveryDutyLandsWithFDeadAndTheLatestBlock` runs that case for committees of 4 to 13.

**Staying in step.** With equal timers, a member that opened early runs ahead by whole rounds and the others never reach it. If f
members are dead, the quorum needs that member. So nobody leaves a round until a quorum has reached it, as in PBFT; until then a timeout only repeats the
ROUND-CHANGE. This rule costs one more hop in each failed round.

**A member whose block is late.** The first plan was for it to stay out until its own block came. With one member dead that
makes the whole committee as late as its latest member, and wastes the first round. But validity does not depend on the head. So a member
that hears a peer begin asks its beacon node at once, judges by that answer, and waits for the block only before it *proposes*
(`TestMemberWithALateBlockDoesNotHoldUpTheRest`). The cost is a second request to the beacon node in such slots.
That early request was later found to spoil the answer of a node that caches, and [was removed](split-heads.md).

**Rules over stored messages.** Each rule in `internal/core/qbft/rules.go` looks at what is stored, not at the message that just came. A PREPARE that
overtakes its proposal then needs no buffer and no second code path, and there is one place where the proof behind a proposal is checked.

**Partials carry their message.** That is 128 more bytes in a frame. In return a partial can be judged, and recorded, by someone who
never saw the decision.

**A wrong guess.** The table assumed that a round's three hops always fit its timer. The review ran committees of 13 with a 300 ms round trip and 1 s left, and with no
fault at all nothing landed: each 166 ms round was left just before its PREPAREs came (`far-and-late.yaml`). A minimum taken from measured round trips was
rejected, since our only samples are taken in the rush of a start. Instead the timer starts afresh when a valid proposal arrives. A dead leader costs no more than before.
But the fresh timer let each lying leader double its round, by proposing at the last moment to some members only, and duties were missed at n = 7, 10 and 13. So the
fresh timer is granted only out of time that the first f + 1 leaders can spare. Attestations no longer depend on any of this while heads agree
([first-round.md](first-round.md)).
