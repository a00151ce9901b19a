# M51: On far links, the turns lose blocks that an honest leader would have landed

**Status.** Fixed. It came with the fix of [M4](M4.md), and was in no release.

**How it showed.** Blocks with 3 or 6 blobs, in virtual time. Breaks P4 of [the promises](../evidence/promises.md). Nothing is slashable.

| Members | Links | A proposal's time | Faulty | Lost before M4's fix | With it | Now |
|---|---|---|---|---|---|---|
| 7 | `far.yaml`'s | 3 s, under Gloas | two dead | 0 of 21 | 3 | 0 |
| 4 | `far.yaml`'s | 2 s | one silent | 0 of 21 | 2 | 0 |
| 7 | `far.yaml`'s | 4 s | two slow by 400 ms | 0 of 21 | 1 | 0 |
| 7 | round trips of 300 to 400 ms | 3 s, under Gloas | none | not run | 14 of 21 | 0 |

In the engine's test network, 7 members with hops of 140 ms and uplinks of 10 Mbit/s lost blocks of 200 KiB too, in 7 of 12 cases against none before.

**Cause.** Where no copy fits in a turn, each honest leader is deposed until the last call. That was never before five eighths of the time, however long a hop was, and all f faulty leaders could still come after it.
The rounds that slow bulks had lost also made the later timers grow. And a turn could end just after the last call, before the votes on its go-ahead.
For the smaller block, each leader's equal share was a little too short.

**Fix.** The last call leaves room for f leaders that propose nothing, and then for an honest round. That room goes by the farthest member, up to twice the round trip to a quorum.
Our first try went by the quorum's round trip. The members' last calls then lay 450 ms apart, and the near ones deposed a leader whom the far ones had voted for.
A turn that reaches the last call lasts for the votes, and a round that a large bulk loses before it makes no timer grow. `model/turns.pml` has the room and the longer turn. No frame has changed.
A leader that has proposed may borrow two round trips from the later ones, if our own block has 36 to 272 KiB. They keep their shortest turns. The model has only large blocks.

**Cost.** On far links a leader is trusted with the only copy sooner, so what is left of M4 covers more cases. By calculation, these are the last calls:

| Farthest round trip | 4 members, 4 s | 7 members, 4 s | 4 members, Gloas | 7 members, Gloas |
|---|---|---|---|---|
| 200 ms | 2.5 s, as before | 2.5 s, as before | 1.9 s, as before | 1.7 s |
| 280 ms | 2.5 s, as before | 2.2 s | 1.8 s | 1.3 s |
| 400 ms | 2.2 s | 1.6 s | 1.4 s | 0.9 s |

A liar that answers slowly can double the round trip that counts. With 100 ms to a quorum, that brings a committee of 7 from 3 s to 2.7 s. With 200 ms it gets the last row.
A stalling leader borrows too, and leaves an honest second leader less time.

**Tests.** `TestMuteLeadersAfterTheLastCallCostNoLargeBlock`, `TestAMiddlingBulkOnThinFarLinksKeepsItsLeaderItsRound` (`internal/core/engine`) and `TestFarCommitteesLandLargeBlocksBesideFaultyMembers` (`internal/lab/virtual`).
One run with real packets landed 14 of 14 blocks, the last at 3.6 s: 7 members on those links, 20 Mbit/s, 1% lost, 6 blobs, and two nodes down.
