package qbft_test

// Bugs that other implementations of QBFT have shipped.

import (
	"testing"

	"github.com/splitkey/splitkey/internal/core/qbft"
)

func TestShippedBugSecondPrepareUnderAnEquivocatingLeader(t *testing.T) {
	c := newCast(t, 4)
	c.actor(3).hears(c.firstProposal("a"), c.firstProposal("b")).says("PREPARE(1, a)").
		hears(c.prepares(1, "b", 0, 1, 2)...).says()

	opening := c.roundChanges(2, 0, 1, 2)
	c.actor(3).hears(c.proposal(2, "a", opening...), c.proposal(2, "b", opening...)).says("ROUND-CHANGE(2)", "PREPARE(2, a)")
}

func TestShippedBugDecidedValueTakenUncheckedFromAJustification(t *testing.T) {
	c := newCast(t, 4).leaderless()
	commits := c.commits(1, "a", 0, 2, 3)
	mislabelled := c.decided("b", 0)[0]
	mislabelled.Digest = digest("a")
	c.actor(1).hears(commits...).hears(mislabelled).hears(c.decided("a", 2)[0]).decides("a")
	c.actor(1).hears(commits...).hears(mislabelled).decides(nothing)

	for _, swapped := range []letter{c.claim(0, 2, 1, "a", "a"), c.vote(qbft.Prepare, 0, 1, "a")} {
		swapped.Value = []byte("b")
		c.actor(1).hears(commits...).refuses(swapped, qbft.ErrMalformed)
	}
}

// refusesForgedQuorums puts what forge makes in each kind of justification: one that leaves the leader free,
// and one that binds it. forge is given the reports of a valid one, by members 0, 1 and 2.
func refusesForgedQuorums(c *cast, why error, forge func(justified []letter) []letter) {
	c.t.Helper()
	for _, justified := range [][]letter{c.roundChanges(2, 0, 1, 2), {c.claim(0, 2, 1, "a", "a"), c.unprepared(1, 2, "a"), c.unprepared(2, 2)}} {
		c.actor(3).hears(c.proposal(2, "a", justified...))
		c.actor(3).refuses(c.proposal(2, "a", forge(justified)...), why)
	}
}

func TestShippedBugJustificationReplayedFromAnotherDuty(t *testing.T) {
	c, other := newCast(t, 4), newCast(t, 4)
	other.Instance = []byte("that duty")
	refusesForgedQuorums(c, qbft.ErrSignature, func(q []letter) []letter { return append(q[:2], other.sign(q[2])) })
	c.actor(1).refuses(other.unprepared(0, 2), qbft.ErrSignature)
}

func TestShippedBugJustificationWithNoQuorum(t *testing.T) {
	c := newCast(t, 4)
	refusesForgedQuorums(c, qbft.ErrUnjustified, func(q []letter) []letter { return q[:2] })
	refusesForgedQuorums(c, qbft.ErrUnjustified, func([]letter) []letter { return nil })
}

func TestShippedBugJustificationCountsOneSignerTwice(t *testing.T) {
	refusesForgedQuorums(newCast(t, 4), qbft.ErrMalformed, func(q []letter) []letter { return append(q[:2], q[0]) })
}

func TestJustificationHoldsOnlyMatchingReportsOfMembers(t *testing.T) {
	for name, spoil := range map[string]func(*qbft.RoundChangeReport){
		"another round":   func(r *qbft.RoundChangeReport) { r.Round++ },
		"a vote too few":  func(r *qbft.RoundChangeReport) { r.Voted = nil },
		"a vote too many": func(r *qbft.RoundChangeReport) { r.Voted = append(r.Voted, digest("a")) },
		"a stranger":      func(r *qbft.RoundChangeReport) { r.Signer = 4 },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCast(t, 4)
			refusesForgedQuorums(c, qbft.ErrMalformed, func(q []letter) []letter {
				spoil(&q[2].Reports[0])
				return append(q[:2], c.sign(q[2]))
			})
		})
	}
}

// The proof of a claim is f+1 members that voted for its value.
func TestShippedBugPreparedClaimWithNoProof(t *testing.T) {
	c := newCast(t, 7)
	proposal := func(third string) letter {
		return c.proposal(2, "a", c.claim(0, 2, 1, "a", "a"), c.claim(1, 2, 1, "a", "a"), c.unprepared(2, 2, third), c.unprepared(3, 2), c.unprepared(4, 2))
	}
	c.actor(6).hears(proposal("a"))
	c.actor(6).refuses(proposal("b"), qbft.ErrUnjustified)
	c.actor(6).refuses(proposal(nothing), qbft.ErrUnjustified)

	// Nor does the claim sway an honest leader, or keep it from proposing.
	c = newCast(t, 4)
	c.actor(1).offers("b").hears(c.claim(0, 2, 1, "a", "a")).
		hears(c.roundChanges(2, 2, 3)...).says("ROUND-CHANGE(2)", "PROPOSE(2, b)", "PREPARE(2, b)")
}

func TestShippedBugPreparedClaimForARoundThatIsNotEarlier(t *testing.T) {
	c := newCast(t, 4)
	for _, prepared := range []qbft.Round{2, 3} {
		claim := c.claim(0, 2, prepared, "a", "a")
		c.actor(1).refuses(claim, qbft.ErrMalformed)
		c.actor(3).refuses(c.proposal(2, "a", claim, c.unprepared(1, 2, "a"), c.unprepared(2, 2, "a")), qbft.ErrMalformed)
	}
}

func TestShippedBugLeaderIgnoresTheHighestPreparedValue(t *testing.T) {
	c := newCast(t, 4)
	lower, higher := c.claim(0, 3, 1, "a", "a", "b"), c.claim(1, 3, 2, "b", "a", "b")
	for _, claims := range [][]letter{{lower, higher}, {higher, lower}} {
		c.actor(2).offers("c").hears(claims...).says("ROUND-CHANGE(3)", "PROPOSE(3, b)", "PREPARE(3, b)")

		opening := append(claims, c.unprepared(2, 3))
		c.actor(3).refuses(c.proposal(3, "c", opening...), qbft.ErrUnjustified)
		c.actor(3).refuses(c.proposal(3, "a", opening...), qbft.ErrUnjustified)
	}

	// Nor may it set a claim of its own against one of the same round.
	c.actor(3).refuses(c.proposal(2, "b", c.claim(0, 2, 1, "a", "a"), c.claim(1, 2, 1, "b", "b"), c.unprepared(2, 2, "b")), qbft.ErrUnjustified)
}

func TestShippedBugEmptyProposalAccepted(t *testing.T) {
	c := newCast(t, 4)
	c.actor(3).refuses(c.firstProposal(nothing), qbft.ErrMalformed)
	c.actor(3).refuses(c.decided(nothing, 0)[0], qbft.ErrMalformed)
	c.actor(0).offers(nothing).says()
	c.leaderless().actor(0).offers(nothing).says()
}

func TestShippedBugUnboundedRebroadcastOfDecisions(t *testing.T) {
	c := newCast(t, 4)
	m := c.actor(3).hears(c.decided("a", 0, 2)...).decides("a").says()
	for r := qbft.Round(2); r <= qbft.MaxRound; r++ {
		m.hears(c.roundChanges(r, 1, 1)...).hears(c.decided("a", 2)...).timesOut()
	}
	m.says("DECIDED(1, a) to 1")
}
