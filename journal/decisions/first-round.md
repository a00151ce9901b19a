# A first round with no leader

**2027-01-04 · commit 8e5b86a · holds. [split-heads](split-heads.md) says what follows a split first round today**

**Result:** The first round of consensus on an attestation has no leader. Storm's stressed p99 fell from 1,629 to 752 ms.

**Problem.** With a leader, one faulty member of four costs a whole round in one duty of four. That is far more than 1% of stressed duties, so their p99 is a round
timer however fast the rest is: 1.8 s at the baseline.

**The two designs.** In the first design a leader proposes and the others vote. In the second, each member PREPAREs what its own beacon node shows, or what f + 1 others already
chose. Quorums intersect as before. Rounds with a leader follow only on a split, where no value gets a quorum: at once if no value can win, else shortly after the wait for the block has ended.
Blocks keep their leader, since each member builds a different one.

The scenario `split-heads` is calm's size with half the beacon nodes seeing each block only after that wait. [How it was measured.](../evidence/comparing-designs.md)

| Scenario | Design | p50, ms | p99, ms (stressed, where there are faults) | CPU a duty, ms | Missed |
|---|---|---|---|---|---|
| calm | a leader | 291 (266–291) | 401 (358–480) | 7.9 (7.6–9.0) | 0 |
|  | **no leader** | 238 (212–350) | 358 (301–467) | 6.8 (6.5–8.8) | 0 |
| storm | a leader | 443 (415–447) | 1,629 (1,625–1,684) | 20.9 (20.2–23.3) | 0 |
|  | **no leader** | 449 (432–457) | 752 (734–828) | 18.0 (17.6–19.7) | 0 |
| clusters | a leader | 159 (139–205) | 281 (236–322) | 4.3 (4.2–5.2) | 0 |
|  | **no leader** | 177 (172–190) | 306 (293–364) | 4.8 (4.7–4.8) | 0 |
| whale | a leader | 238 (220–256) | 733 (714–750) | 5.1 (4.9–5.1) | 0 |
|  | **no leader** | 245 (220–254) | 769 (658–943) | 5.0 (4.8–5.2) | 0 |
| split-heads | a leader | 360 (309–1,039) | 2,106 (2,106–2,116) | 11.2 (8.7–11.8) | 0 |
|  | **no leader** | 221 (219–236) | 2,101 (2,099–2,181) | 9.2 (7.8–9.5) | 0 |

**Choice: no leader.** It more than halves the stressed p99. In calm the gap is within the noise, although it saves a hop and 3.5 frames a duty. On clusters
and whale it gains nothing, and on clusters the leader was a little ahead in two runs of three.

**What we feared, and did not find.** We expected split heads to be the weak spot of a round with no leader. The p99 is the same, 2.1 s, since it is the wait for the block itself. The median is better,
because f + 1 prompt members carry the late ones along, where a late leader holds up everyone.

**What it costs.** Each first PREPARE carries its 128-byte value. With a member down, the others cannot tell that a split is hopeless, and wait for the timer; the later leaders
then have less time. With committees of 10 and 13, slow links and a late block on top, the review missed 3 duties of 265 (R20 in [review.md](../evidence/review.md); 8 with a leader).

**What failed.** The first timer for this round was shorter than one trip of a slow network, and `far-and-late.yaml` landed 35 of 48. While no quorum has been heard from,
the links are slow and a later round would fare no better, so the first round now waits longer in that case.
