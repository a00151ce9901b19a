# f + 1 collectors

**2027-01-04 · commit 294d348 · holds, except for the loss on whale, which [wasted-pairings](wasted-pairings.md) mended**

**Result:** Only f + 1 members of a committee combine and submit each signature. In the scenario calm a duty's CPU fell from 11.3 to 6.8 ms.

**Problem.** When every member gets every partial signature, each of them combines, checks and submits the same signature: 17 frames and 4.5 submissions a duty, where one would do.

**The two designs.** All members collect, or only f + 1 *collectors*, who take turns by slot. One of those is healthy, so no timer or fallback is needed. RANDAO reveals still go to all,
since each member needs the result. [How it was measured.](../evidence/comparing-designs.md)

| Scenario | Design | p50, ms | p99, ms (stressed, where there are faults) | CPU a duty, ms | Missed |
|---|---|---|---|---|---|
| calm | all members | 286 (246–345) | 465 (408–465) | 11.3 (9.7–11.5) | 0 |
|  | **f + 1** | 238 (212–350) | 358 (301–467) | 6.8 (6.5–8.8) | 0 |
| storm | all members | 533 (490–549) | 894 (894–969) | 21.5 (20.4–25.5) | 0 |
|  | **f + 1** | 449 (432–457) | 752 (734–828) | 18.0 (17.6–19.7) | 0 |
| clusters | all members | 210 (209–253) | 419 (381–441) | 7.0 (7.0–8.0) | 0 |
|  | **f + 1** | 177 (172–190) | 306 (293–364) | 4.8 (4.7–4.8) | 0 |
| whale | all members | 255 (245–264) | 523 (487–596) | 7.5 (7.5–7.7) | 0 |
|  | **f + 1** | 245 (220–254) | 769 (658–943) | 5.0 (4.8–5.2) | 0 |

**Choice: f + 1.** It takes two fifths off a calm duty's CPU. We expected to pay for it in storm, since the nearest member is no longer always a collector. But f + 1 collectors were faster there too: on one
machine, the CPU that they free counts for more.

**It lost on whale**, on every seed: a stressed p99 of 769 ms against 523, which is the difference between missing and meeting that scenario's target of 600. Our guess at the time, not
tested: the whale and the Byzantine operator have neighbouring places in their committees, so in a quarter of their shared duties they are the two collectors, and the duty waits in the whale's queue for a pairing. With all
collecting, a small operator finishes first. We kept f + 1 because storm and CPU rank higher. The next thing to try was to pass over the busiest member when choosing collectors.
We did not try it: most of the wait was [wasted pairings](wasted-pairings.md).

**What else it costs.** Members that do not collect never see the signature, so their status can say only that they did their part. With f collectors down, one beacon node has the duty's only submission, so a submission is now repeated until the deadline.

**What failed.** A collector's own partial went only to the other collectors. With those down nobody saw that partial, and the run's record had only 2f partials behind 44 of 88 signatures (R17 in
[review.md](../evidence/review.md)). Each partial now goes to f + 1 members other than its signer, so that a healthy one always witnesses the partial.
