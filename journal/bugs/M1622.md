# M1622: beside a member on v0.3.0, a moved operator signs no vote for 90 seconds

**Status.** Open. It is listed under the [known issues](../../docs/limits.md#known-issues).

**Found by.** An outside tester, on real processes, with the script moves-beside-an-old-member-stop-votes.

**How it shows.** One of four members runs v0.3.0. Two others move their folders within 90 seconds, although `status --can-stop` tells the second to wait. No key attests until the first one's 90 seconds are over.

**Cause.** Since [S578](S578.md) was narrowed, a keeper in a new place waits until 2f + 1 other members hold its token. v0.3.0 drops tokens.

**What was weighed.** To count a linked member on v0.3.0 as an answer. That member holds no token, so only 2f would hold it, f of them liars. This is the control `fewHearTheCopy` in `model/chainlog/failovers.go`, which ends in a double vote. So it was not built.

**Test.** `TestAKeeperInAnotherPlaceVotesBesideAMemberOnV030` is expected to fail.
