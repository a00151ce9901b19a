# A block's leader with a slow link is passed over

**2027-01-10 · holds**

**Result:** Beside a dead member, an uplink that is slow by up to 1.2 s costs no block, where 850 ms cost half. So do two slow uplinks of four, and three of seven, once they have been measured.

## The problem

`go run ./bench/grey varied` pairs each grey fault, in several sizes, with each other one. Of its first 175 runs, 21 earned less than plain clients, and 18 of those had slow links. The others are three frozen nodes and [three laggards](../bugs/M2340.md).

## What was built

Blocks lost after the links turned slow, in virtual time, on seed 2, with a build of 1 s. Each change went on top of those above it.

| Change | Case | Of | Before | After |
|---|---|---|---|---|
| Members that are near each other go at once to a near leader's round, past the slow and the dead | a dead leader, then one of 850 or 1,200 ms | 16 | 8 | 0 |
| | 1,200 ms, then a dead leader | 16 | 4 | 0 |
| | three of seven, 650 ms | 28 | 13 | 1 |
| Beside a slow quorum, only the near members' offers are awaited | three of seven, 1,200 ms | 28 | 28 | 1 |
| | two of four, 1,200 ms (the first change was not run alone) | 16 | 16 | 1 |
| A member that has voted sizes the shortest turn by how long frames take to *come* | three of four, 300 ms | 16 | 3 | 0 |
| | three of seven, 300 ms | 28 | 4 | 1 |

Each loss that is left is in the first or second slot, before the trips were measured.
After these changes, 15 of 189 runs earned less than plain clients. In 3 that was one such block, and in 3 [attestations](#what-it-costs). Six had three or four uplinks of four slow by 650 ms or more, and lost every block. The frozen nodes and the laggards are as before.
On seed 100, 23 of the 95 runs with a slow link earned less: the same nine, and fourteen by one early block, one attestation or some fees. Under Izar, where the dead are known later, 1,200 ms after a dead leader still lost 4 blocks of 8.

No liar can make an honest leader look slow. It can seem near, so that a member leaves a round alone. But that takes a leader who is over 500 ms away, and so a second fault.

## What it costs

- A slow member's lone bid is lost.
- Blocks that were lost now land at up to 2.7 s. Nodes then differ on the head, and with links of 1.2 s the second round does not fit: three of seven lost 16 of 28 attestations in those slots, and none while the slots stayed empty. Anybody's late block does the same to such a committee.

## Wrong guesses

- That nothing could be done, since "no member can see that its own uplink is the slow one". It need not: f + 1 others can, and it follows them.
- That "twice as far as f others" was test enough. Among three slow members, each then passed over the other two alone.
- That the dead are known as the slot begins. Under Izar they are not, so the slow member took a dead one for near, passed over both healthy leaders, and 16 of 24 blocks were lost. Only a member that has given a sign of life now counts as near.
- That one limit would do. Two near members' trips to a leader lay on either side of it, one left alone, and two uplinks of 650 ms lost 1 block of 8 before Gloas. Two thirds of the limit are now enough once a near member has left.
- That a turn of 2.25 hops fits the offers and the votes. A hop was half a round trip, and both came the slow way.

## Not tried

A partial on a prepared block, when no later round fits, would save one slow hop. It would break the promise that only a decided value is signed.
