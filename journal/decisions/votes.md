# Votes that are not signed

**2027-01-04 · commit 63df56c · holds**

**Result:** Consensus votes are authenticated by the link, and not signed. A calm duty's CPU fell from 28.7 to 12.7 ms, but other changes share that gain: the signatures were about 2 ms of it.

**Problem.** QBFT signs every vote so that a quorum can be shown to others in a round change. A calm duty pays for some 10 signatures and 25 checks, and changes no round.

| Option | |
|---|---|
| Sign each vote, and check it at once | the baseline |
| Sign each vote, count it on the link's word, and check it only in a round change | not built. A vote that was counted can then fail as proof, and a member is left prepared with nothing to show. Curing that takes the rule below, which makes the signatures useless |
| **Sign no vote** | in a round change each member signs a report of what it did itself. A proposal needs reports from a quorum that prepared nothing against it, and from f + 1 members that voted for it |

The rule went into `model/rounds.pml` (7.7 million states, nine weakenings caught) and the simulation before it was measured. Both designs below have a leader, send
partial signatures to all members, and check by pairing. [How it was measured.](../evidence/comparing-designs.md)

| Scenario | Design | p50, ms | p99, ms (stressed, where there are faults) | CPU a duty, ms | Missed |
|---|---|---|---|---|---|
| calm | signed, and checked at once | 675 (656–936) | 1,107 (1,092–1,903) | 28.7 (28.1–33.9) | 0 |
|  | **not signed** | 384 (310–405) | 513 (507–603) | 12.7 (11.9–14.8) | 0 |
| storm | signed, and checked at once | 805 (731–849) | 1,790 (1,678–2,002) | 37.9 (37.2–39.0) | 3 |
|  | **not signed** | 507 (488–621) | 1,593 (1,571–1,688) | 25.4 (24.8–30.6) | 0 |
| clusters | signed, and checked at once | 486 (435–494) | 1,302 (1,297–1,356) | 24.9 (24.2–27.2) | 0 |
|  | **not signed** | 213 (210–256) | 441 (354–467) | 8.0 (7.1–8.8) | 0 |
| whale | signed, and checked at once | 474 (434–478) | 1,047 (1,025–1,135) | 21.0 (20.4–21.1) | 0 |
|  | **not signed** | 250 (241–270) | 616 (531–725) | 8.2 (8.1–9.2) | 0 |

**Choice: not signed.** But **the table overstates it**: each "not signed" row also has uncompressed partials, small Lagrange weights, batched pairings and, outside storm, timer slack.
By count, the votes' signatures are about 2 ms of the gap. We did not isolate them.

**What it costs.**

- A decision cannot be proved. A member that has decided goes on voting, and one that lags needs the word of f + 1, not of one.
- A leader may have to wait for all honest reports, not for any quorum.
- A Byzantine member's equivocation leaves no evidence that a third party could check.

**What failed.** A member could now prepare without having seen the proposal, in a round that it did not know had begun. Its timer then repeated a report that named that very round as
prepared, and the leader banned that honest member as Byzantine. And 15 tiny ROUND-CHANGEs could draw 15 copies of the decided block from each member. The ported tests found both.

**Left.** A member that has decided has no timer, so it does not repeat an answer that a link lost. That can cost a duty. The gap was found by reading, and not reproduced.
