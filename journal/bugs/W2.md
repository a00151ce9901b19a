# W2: One liar gets a target signed that no honest node names

**Status.** Fixed. The rule below left [W27](W27.md) and brought [M21](M21.md), and has been replaced: W27 has the present one. Found at `c99aaf23`.

**Found by** the independent reviews and fault tests of `c99aaf23`.

**How it showed.** In an epoch's first slot, a lying leader proposed the last block but one as the target, and it landed. Breaks P19 of [the promises](../evidence/promises.md).

**Cause.** `duty.View.FirstHand` took the node's last two heads as targets, even against the proposal's own reports.

**Fix.** Such a vote is now a `qbft.Fallback`. A member is the first to vote for it only if the proposal's reports prove no value.
A liar can leave reports out, so the first votes that the member has heard itself must also rule out a value with f + 1 votes.
Those that it lacks count in the second round, and until a round's time after the wait. If it has heard f + 1 for one value, it holds back until f other leaders have proposed.
The rule only withholds a vote, which any member may do. So the rules of the rounds, their frames and their model are unchanged.
The audit lists old or unknown targets of first slots beside its verdict.

Where the honest nodes name three heads, a liar can still choose among the blocks that they have all had. A member cannot tell that liar from an honest node that is behind.

**Cost.** In an epoch's first slot, a committee with three heads and a silent member loses its second round: 0.5 s or more. With a liar that shows each member another first vote, four members needed up to 1.8 s of their 2 s.
With 7 members, two of them dead, and 200 ms each way, 7 of 14 such votes were missed, against 2 at `c99aaf23`. With 140 ms none is.

**Tests.** `TestALiarCannotHaveATargetSignedThatNoHonestNodeNames` and `TestALiarThatLeavesAReportOutGetsNoOldTargetSigned`, in `internal/core/engine`. `TestATargetThatIsNoBlockIsReportedInAnEpochsFirstSlotToo`, in `internal/lab/audit`.

**Attacked.** Broken in three ways, and fixed again. The tests are in `threeheads_test.go`.
The first rule counted rounds. A late member loses its turn, so a liar led round f + 2 after 0.35 s and got the old target signed (`TestALiarThatFollowsASkippedLeaderGetsNoOldTargetSigned`).
Beside two dead members on far links, the f lost rounds cost 4 of 14 votes that had landed at `c99aaf23` (`TestThreeHeadsBesideDeadMembersAreSettledOnFarLinks`).
A leader no longer fell back on an earlier head for a sync message, which cost a round (`TestALeaderWithTheSlotsBlockProposesASyncMessageThatTheOthersHave`).
A liar that echoes each member's first vote, or waits for a late member's report, got nowhere. A node that is later than a round's time is [W27](W27.md).

**Attacked again.** By reading, QBFT's safety is untouched. `NoteTurn` and `GiveUpFirstVotes` only decide whether a member casts its one vote of a round, for a proposal that is already justified. A value that a quorum has prepared needs neither.
**But the fix costs votes that landed at `c99aaf23`.** The trial was `TestALiarThatEchoesEachFirstVoteDoesNotBlockTheFallback` with 7 members, two liars and near links. It is now the test of [M21](M21.md).
The honest nodes were 0, 0, 1, 1 and 2 blocks behind, or 0, 0, 1, 2 and 2. Of 42 cases, 12 missed the vote, against none at `c99aaf23`. In each, a liar led the second or third round, and the echoes came within 300 ms.
By reading, the echoes make each member hear f + 1 first votes, and a silent leader has had no turn. So f honest leaders must fail too, and the fallback can take until round 2f + 2, where the timers allow for f + 2.
It takes three heads in an epoch's first slot, and nothing is slashable.
