package qbft_test

import (
	"testing"

	"github.com/splitkey/splitkey/internal/core/qbft"
)

// Algorithm 1: the start.

func TestRuleFirstLeaderProposesItsInputOnce(t *testing.T) {
	c := newCast(t, 4)
	c.actor(0).offers("a").says("PROPOSE(1, a)", "PREPARE(1, a)").offers("b").says()
	c.actor(1).offers("a").says()
}

// Algorithm 2: the normal case.

func TestRuleUponProposalPrepare(t *testing.T) {
	c := newCast(t, 4)
	c.actor(3).offers("b").hears(c.firstProposal("a")).says("PREPARE(1, a)")
}

func TestRuleInvalidProposalGetsNoVote(t *testing.T) {
	c := newCast(t, 4)
	c.actor(3).hears(c.firstProposal(invalid)).hears(c.prepares(1, invalid, 0, 1, 2)...).says()
}

func TestRuleUponQuorumOfPreparesCommitOnce(t *testing.T) {
	c := newCast(t, 7)
	m := c.actor(6).hears(c.firstProposal("a")).says("PREPARE(1, a)")
	m.hears(c.prepares(1, "a", 0, 1, 2)...).says()
	m.hears(c.prepares(1, "a", 3)...).says("COMMIT(1, a)")
	m.hears(c.prepares(1, "a", 4, 5)...).says().decides(nothing)
}

func TestRuleUponQuorumOfCommitsDecide(t *testing.T) {
	c := newCast(t, 7)
	m := c.actor(6).hears(c.firstProposal("a"))
	m.hears(c.commits(1, "a", 0, 1, 2, 3)...).decides(nothing)
	m.hears(c.commits(1, "a", 4)...).decides("a")
}

func TestRuleQuorumIsOfOneRoundOneValueAndDifferentMembers(t *testing.T) {
	c := newCast(t, 4)
	m := c.actor(3).hears(c.firstProposal("a")).says("PREPARE(1, a)")
	m.hears(c.prepares(1, "a", 0, 0)...).hears(c.prepares(1, "b", 1)...).hears(c.prepares(2, "a", 2)...).says()
	m.hears(c.commits(1, "a", 0, 1, 1)...).hears(c.commits(2, "a", 2)...).hears(c.commits(1, "b", 2)...).decides(nothing)
}

func TestRuleNoCommitToAnUnseenValue(t *testing.T) {
	c := newCast(t, 4)
	c.actor(3).hears(c.firstProposal("a")).hears(c.prepares(1, "b", 0, 1, 2)...).says("PREPARE(1, a)")
}

func TestRuleVotesMayArriveBeforeTheProposal(t *testing.T) {
	c := newCast(t, 4)
	m := c.actor(3).hears(c.commits(1, "a", 1, 2)...).hears(c.prepares(1, "a", 1, 2)...).says()
	m.hears(c.firstProposal("a")).says("PREPARE(1, a)", "COMMIT(1, a)").decides("a")
}

func TestRuleCommitsOfAnEarlierRoundStillDecide(t *testing.T) {
	c := newCast(t, 4)
	m := c.actor(3).timesOut().hears(c.commits(1, "a", 0, 1, 2)...).decides(nothing)
	m.hears(c.firstProposal("a")).decides("a")
}

func TestRuleInvalidValueIsNeverDecided(t *testing.T) {
	c := newCast(t, 4)
	commits := c.commits(1, invalid, 0, 1, 2)
	c.actor(3).hears(c.firstProposal(invalid)).hears(commits...).decides(nothing)
	c.actor(3).hears(c.decided(invalid, 0, 1, 2)...).decides(nothing)
}

// Algorithm 3: round changes.

func TestRuleUponTimeoutChangeRound(t *testing.T) {
	c := newCast(t, 4)
	c.actor(3).stands(qbft.Phase{Round: 1, Underway: true}).timesOut().says("ROUND-CHANGE(2)").stands(qbft.Phase{Round: 2})
}

func TestRuleRoundChangeCarriesWhatWasLastPrepared(t *testing.T) {
	c := newCast(t, 4)
	m := c.actor(3).hears(c.firstProposal("a")).hears(c.prepares(1, "a", 0, 1)...).says("PREPARE(1, a)", "COMMIT(1, a)")
	m.timesOut().says("ROUND-CHANGE(2, 1, a; voted a in 1)")

	// A quorum that never prepared shows that a was not decided. Voting for b is not yet preparing it.
	m.hears(c.proposal(2, "b", c.roundChanges(2, 0, 1, 2)...)).says("PREPARE(2, b)")
	m.timesOut().says("ROUND-CHANGE(3, 1, a; voted a in 1; voted b in 2)")

	m.hears(c.proposal(3, "c", c.roundChanges(3, 0, 1, 2)...)).hears(c.prepares(3, "c", 0, 1)...).says("PREPARE(3, c)", "COMMIT(3, c)")
	m.hears(c.roundChanges(5, 0, 1)...).says("ROUND-CHANGE(5, 3, c; voted a in 1; voted b in 2; voted c in 3)")
}

func TestRuleNoVoteInARoundThatWasLeft(t *testing.T) {
	c := newCast(t, 4)
	c.actor(3).timesOut().hears(c.firstProposal("a")).says("ROUND-CHANGE(2)")
	c.actor(3).hears(c.firstProposal("a")).timesOut().hears(c.prepares(1, "a", 0, 1, 2)...).says("PREPARE(1, a)", "ROUND-CHANGE(2; voted a in 1)")
}

func TestRuleUponFPlusOneRoundChangesSkipToTheLowest(t *testing.T) {
	c := newCast(t, 7)
	m := c.actor(6).hears(c.roundChanges(9, 0, 1)...).hears(c.roundChanges(2, 0, 1)...).says()
	m.hears(c.roundChanges(4, 2)...).says("ROUND-CHANGE(4)")
}

func TestRuleUponQuorumOfRoundChangesLeaderProposesItsInput(t *testing.T) {
	c := newCast(t, 4)
	leader := c.actor(1).offers("b").timesOut().hears(c.roundChanges(2, 2)...).says("ROUND-CHANGE(2)")
	leader.hears(c.roundChanges(2, 3)...).says("PROPOSE(2, b)", "PREPARE(2, b)")
	leader.hears(c.roundChanges(2, 0)...).says()
}

func TestRuleLeaderWaitsForAnInputUnlessAValueWasPrepared(t *testing.T) {
	c := newCast(t, 4)
	waiting := func() *actor {
		return c.actor(1).hears(c.unprepared(2, 2, "a"), c.unprepared(3, 2)).says("ROUND-CHANGE(2)")
	}
	waiting().offers("b").says("PROPOSE(2, b)", "PREPARE(2, b)")
	waiting().hears(c.claim(0, 2, 1, "a", "a")).says("PROPOSE(2, a)", "PREPARE(2, a)")
}

func TestRuleLeaderMayNeedMoreThanAQuorumOfReports(t *testing.T) {
	c := newCast(t, 4)
	waiting := func() *actor {
		return c.actor(1).offers("b").hears(c.claim(0, 2, 1, "a", "a"), c.unprepared(2, 2)).says("ROUND-CHANGE(2)")
	}
	waiting().hears(c.claim(3, 2, 1, "a", "a")).says("PROPOSE(2, a)", "PREPARE(2, a)") // the claim was true
	waiting().hears(c.unprepared(3, 2)).says("PROPOSE(2, b)", "PREPARE(2, b)")         // it was a lie
}

func TestRuleLeaderIsNotStoppedByABadReport(t *testing.T) {
	c := newCast(t, 4)
	forged := c.unprepared(0, 2)
	forged.Reports[0].Signature[0]++
	leader := c.actor(1).offers("b").timesOut().hears(c.unprepared(2, 2)).says("ROUND-CHANGE(2)")
	leader.refuses(forged, qbft.ErrSignature).hears(c.unprepared(3, 2)).says("PROPOSE(2, b)", "PREPARE(2, b)")

	c.actor(1).offers("b").hears(c.claim(0, 2, 1, invalid, invalid), c.unprepared(2, 2, invalid), c.unprepared(3, 2)).
		says("ROUND-CHANGE(2)", "PROPOSE(2, b)", "PREPARE(2, b)")
}

func TestRuleUponRoundChangeAfterDecidingAnswerWithTheDecision(t *testing.T) {
	c := newCast(t, 7)
	m := c.actor(6).hears(c.firstProposal("a")).hears(c.roundChanges(2, 0)...).says("PREPARE(1, a)")
	m.hears(c.commits(1, "a", 0, 1, 2, 3, 4)...).says("DECIDED(1, a) to 0")
	m.hears(c.roundChanges(2, 1)...).says("DECIDED(1, a) to 1")

	// The answer may have been lost, so it comes again once the rounds have really moved on.
	m.hears(c.roundChanges(3, 0)...).says()
	m.hears(c.roundChanges(2, 2)...).says("ROUND-CHANGE(2; voted a in 1)", "DECIDED(2, a) to 0", "DECIDED(2, a) to 2")
}

func TestRuleUponFPlusOneClaimsDecide(t *testing.T) {
	c := newCast(t, 7)
	m := c.actor(6).hears(c.decided("a", 0, 1, 1)...).hears(c.decided("b", 2)...).hears(c.decided("a", 2)...).decides(nothing)
	m.hears(c.decided("a", 3)...).decides("a").says()
}

func TestRuleMemberThatDecidedKeepsVotingButHasNoTimer(t *testing.T) {
	c := newCast(t, 4)
	m := c.actor(3).hears(c.firstProposal("a")).hears(c.commits(1, "a", 0, 1, 2)...).decides("a").timesOut().says("PREPARE(1, a)")
	m.hears(c.prepares(1, "a", 0, 1)...).says("COMMIT(1, a)")
	m.hears(c.proposal(2, "a", c.claim(0, 2, 1, "a", "a"), c.unprepared(1, 2, "a"), c.unprepared(2, 2))).hears(c.prepares(2, "a", 0, 1)...)
	m.says("ROUND-CHANGE(2, 1, a; voted a in 1)", "PREPARE(2, a)", "COMMIT(2, a)")
}

// Algorithm 4: justification. What it refuses is in shipped_test.go.

func TestRuleJustifiedProposalBringsAMemberIntoItsRound(t *testing.T) {
	c := newCast(t, 4)
	m := c.actor(3).hears(c.proposal(3, "a", c.unprepared(0, 3, "a"), c.unprepared(1, 3), c.claim(2, 3, 1, "a", "a")))
	m.says("ROUND-CHANGE(3)", "PREPARE(3, a)").stands(qbft.Phase{Round: 3, Underway: true, Proposed: true})
}

func TestRuleVotersVotedInTheClaimedRoundOrLater(t *testing.T) {
	c := newCast(t, 4)
	proposal := func(voted ...string) letter {
		return c.proposal(4, "a", c.claim(0, 4, 2, "a", nothing, "a"), c.unprepared(1, 4, voted...), c.unprepared(3, 4))
	}
	c.actor(2).hears(proposal("b", "a", "b"))
	c.actor(2).hears(proposal("b", "b", "a"))
	c.actor(2).refuses(proposal("a", "b", "b"), qbft.ErrUnjustified)
}

// A first round with no leader.

func TestRuleWithNoLeaderVoteOnceForTheOwnInput(t *testing.T) {
	c := newCast(t, 4).leaderless()
	m := c.actor(0).offers("a").says("PREPARE(1, a)").offers("b").says()
	m.hears(c.prepares(1, "b", 1, 2)...).says()
	m.hears(c.prepares(1, "b", 3)...).says("COMMIT(1, b)").hears(c.commits(1, "b", 1, 2)...).decides("b")

	c.actor(0).offers(invalid).says()
	c.actor(3).refuses(c.firstProposal("a"), qbft.ErrNotLeader)
}

func TestRuleWithNoLeaderAdoptWhatFPlusOneChose(t *testing.T) {
	c := newCast(t, 7).leaderless()
	waiting := func(value string) *actor { return c.actor(6).hears(c.prepares(1, value, 0, 1, 1)...).says() }
	waiting("a").hears(c.prepares(1, "a", 2)...).says("PREPARE(1, a)").offers("b").says()
	waiting("a").offers("b").says("PREPARE(1, b)")
	waiting(invalid).hears(c.prepares(1, invalid, 2)...).says().offers("b").says("PREPARE(1, b)")
}

func TestRuleSplitIsLeftAsSoonAsNoValueCanWin(t *testing.T) {
	c := newCast(t, 7).leaderless()
	m := c.actor(6).offers("a").hears(c.prepares(1, "a", 0, 1)...).hears(c.prepares(1, "b", 2, 3)...).says("PREPARE(1, a)")
	m.hears(c.prepares(1, "c", 4)...).says("ROUND-CHANGE(2; voted a in 1)")

	// A member that has decided has no reason to leave.
	c.actor(6).hears(c.decided("a", 0, 1, 2)...).hears(c.prepares(1, "a", 0, 1)...).hears(c.prepares(1, "b", 2, 3)...).hears(c.prepares(1, "c", 4)...).says()

	// A round with a leader waits for its timer.
	m.hears(c.prepares(2, "a", 0, 1, 2)...).hears(c.prepares(2, "b", 3, 4, 5)...).says()
}

// Where we depart from the paper.

func TestNobodyLeavesARoundBeforeAQuorumHasReachedIt(t *testing.T) {
	c := newCast(t, 4)
	m := c.actor(3).timesOut().says("ROUND-CHANGE(2)")
	m.hears(c.roundChanges(2, 0)...).timesOut().says("ROUND-CHANGE(2)").stands(qbft.Phase{Round: 2})
	m.hears(c.roundChanges(3, 1)...).stands(qbft.Phase{Round: 2, Underway: true})
	m.timesOut().says("ROUND-CHANGE(3)")
}

// If the round were not underway, the timer would have us report a prepared round that is not earlier: a cheat.
func TestQuorumOfPreparesShowsThatTheRoundIsUnderway(t *testing.T) {
	c := newCast(t, 7)
	m := c.actor(6).hears(c.firstProposal("a")).timesOut().says("PREPARE(1, a)", "ROUND-CHANGE(2; voted a in 1)")
	m.hears(c.roundChanges(2, 2, 3, 4)...).hears(c.prepares(2, "a", 0, 2, 3, 4, 5)...).says("COMMIT(2, a)")
	m.timesOut().says("ROUND-CHANGE(3, 2, a; voted a in 1)")
}

func TestRoundsEndAtMaxRound(t *testing.T) {
	c := newCast(t, 4)
	m := c.actor(2).hears(c.roundChanges(qbft.MaxRound, 0, 1)...).says("ROUND-CHANGE(16)")
	m.timesOut().says().stands(qbft.Phase{Round: qbft.MaxRound, Underway: true})
	m.refuses(c.addressed(2, c.unprepared(1, qbft.MaxRound+1)), qbft.ErrMalformed)
}

func TestOnlyTheLeaderMayPropose(t *testing.T) {
	c := newCast(t, 4)
	usurper := c.firstProposal("a")
	usurper.from = 1
	c.actor(3).refuses(usurper, qbft.ErrNotLeader)
}

func TestSignatureCoversEveryField(t *testing.T) {
	for field, change := range map[string]func(*qbft.RoundChangeReport){
		"signer":    func(r *qbft.RoundChangeReport) { r.Signer = 3 },
		"prepared":  func(r *qbft.RoundChangeReport) { r.Prepared = 0 },
		"digest":    func(r *qbft.RoundChangeReport) { r.Digest[31]++ },
		"a vote":    func(r *qbft.RoundChangeReport) { r.Voted[1][31]++ },
		"signature": func(r *qbft.RoundChangeReport) { r.Signature[0]++ },
	} {
		t.Run(field, func(t *testing.T) {
			c := newCast(t, 7)
			m := c.proposal(3, "b", append(c.roundChanges(3, 1, 2, 4, 5, 6), c.claim(0, 3, 1, "a", "a"))...)
			c.actor(3).hears(m)
			change(&m.Reports[5])
			c.actor(3).refuses(m, qbft.ErrSignature)
		})
	}
	c := newCast(t, 4)
	stale := c.unprepared(0, 2)
	stale.Reports[0].Round, stale.Reports[0].Voted = 3, make([]qbft.Digest, 2)
	c.actor(3).refuses(c.proposal(3, "b", append(c.roundChanges(3, 1, 2), stale)...), qbft.ErrSignature)
}

func TestMessageCountsOnlyFromItsOwnLink(t *testing.T) {
	c := newCast(t, 4)
	for _, link := range []qbft.Member{3, 4, qbft.Everyone} {
		c.actor(3).refuses(c.vote(qbft.Prepare, link, 1, "a"), qbft.ErrMalformed)
	}
	c.actor(1).refuses(letter{2, c.unprepared(0, 2).Message}, qbft.ErrMalformed)
}

func TestUnknownTypeOrMisplacedPartIsMalformed(t *testing.T) {
	c := newCast(t, 4)
	with := func(l letter, value string, reports ...qbft.RoundChangeReport) letter {
		l.Value, l.Reports = []byte(value), reports
		return l
	}
	report := c.unprepared(0, 2).Reports[0]
	for _, l := range []letter{
		c.vote(0, 0, 1, "a"),
		c.vote(qbft.Waive+1, 0, 1, "a"),
		c.vote(qbft.Prepare, 0, 1, nothing),
		with(c.vote(qbft.Prepare, 0, 1, "a"), "a"),
		with(c.vote(qbft.Prepare, 0, 2, "a"), nothing, report),
		with(c.vote(qbft.Commit, 0, 1, "a"), "a"),
		with(c.vote(qbft.Commit, 0, 2, "a"), nothing, report),
		with(c.vote(qbft.Decided, 0, 2, "a"), "a", report),
		c.proposal(1, "a", c.unprepared(0, 1)),
		with(c.unprepared(0, 1), nothing),
		c.unprepared(0, 3), // a report, though we do not lead
		with(c.unprepared(0, 2), nothing),
		with(c.unprepared(0, 2), "a", report),
		with(c.unprepared(0, 2), nothing, report, c.unprepared(2, 2).Reports[0]),
		with(c.unprepared(0, 2), nothing, c.claim(0, 2, 1, "a").Reports...),
	} {
		c.actor(1).refuses(l, qbft.ErrMalformed)
	}
	c.leaderless().actor(1).refuses(c.vote(qbft.Prepare, 0, 1, "a"), qbft.ErrMalformed) // it lacks its value
}

func TestCheatIsNotHeardAgain(t *testing.T) {
	c := newCast(t, 4)
	c.actor(3).refuses(c.vote(qbft.Prepare, 0, 0, "a"), qbft.ErrMalformed).hears(c.firstProposal("a")).says()
}
