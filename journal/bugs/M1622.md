# M1622: beside a member on v0.3.0, a moved operator signs no vote for 90 seconds

**Status.** Gone with [the wait itself](../decisions/absence.md), and so is its test. An operator on v0.3.1 keeps it.

**Found by.** An outside tester, on real processes, with the script moves-beside-an-old-member-stop-votes.

**How it shows.** One of four members runs v0.3.0. Two others move their folders within 90 seconds, although `status --can-stop` tells the second to wait. No key attests until the first one's 90 seconds are over.

**Cause.** Since [S578](S578.md) was narrowed, a keeper in a new place waits until 2f + 1 other members hold its token. v0.3.0 drops tokens.

**What was weighed.** To count a linked member on v0.3.0 as an answer. That member holds no token, so only 2f would hold it, f of them liars. This is the control `fewHearTheCopy` in `model/chainlog/failovers.go`, which ends in a double vote. So it was not built.

**Why no rule about tokens fixes it.** D runs v0.3.0, and A, B and C this release.

- *Run 1.* A moves. B and C hold its token, and D is linked. A fix has A vote at once.
- *Run 2.* A's worker is away for some seconds, and B is dead. C answers, and D is linked. One member is faulty, so the worker must plan on its keeper's proof.
- *Run 3.* A copy of A meets what A meets in run 1, and votes with B and C. The worker comes back to what it meets in run 2: B is cut off, C lies, and D, which has heard nothing of that vote, keeps no token. It votes again with C and D.

So either the move waits or the worker does. The other choice is safe too: a copy counts linked members on v0.3.0, and a worker that was away does not. Any 2f that answer it then share f + 1 with the copy's. But each absence beside D and a dead member, or beside two members on v0.3.0, would cost an epoch, and without finality a person's vouch. A move is rarer, is planned, and costs 90 seconds, so it waits.

**Test.** `TestAKeeperInAnotherPlaceVotesBesideAMemberOnV030` is expected to fail.
