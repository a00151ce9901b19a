package qbft_test

import (
	"reflect"
	"testing"

	"github.com/splitkey/splitkey/internal/core/qbft"
)

func TestAVerdictHoldsUntilRejudge(t *testing.T) {
	c := newCast(t, 4)
	a := c.actor(3).judges("a", qbft.Invalid)
	a.hears(c.firstProposal("a")).hears(c.prepares(1, "a", 0, 2)...).says()
	a.judges("a", qbft.FirstHand).says("PREPARE(1, a)", "COMMIT(1, a)")

	a.judges("a", qbft.Invalid).hears(c.commits(1, "a", 0, 2)...).decides(nothing)
	a.timesOut().says("ROUND-CHANGE(2, 1, a; voted a in 1)") // what we have prepared stands
}

func TestNoMemberCanHaveAValueJudgedTwice(t *testing.T) {
	c := newCast(t, 4)
	a := c.actor(1)
	a.hears(c.firstProposal(invalid)).hears(c.decided(invalid, 0, 2, 3)...).hears(c.claim(0, 2, 1, invalid, invalid))
	if a.judge.asked != 1 {
		t.Errorf("the value was judged %d times", a.judge.asked)
	}
}

func TestHearsayNeedsTheVotesOfFPlusOneMembers(t *testing.T) {
	c := newCast(t, 7)
	a := c.actor(6).judges("b", qbft.Hearsay)
	a.hears(c.firstProposal("b")).hears(c.prepares(1, "b", 0, 1)...).says()
	a.hears(c.prepares(2, "b", 0, 1)...).says() // the same two members
	a.hears(c.prepares(1, "b", 2)...).says("PREPARE(1, b)")
}

func TestAProposalsReportsCountAsVotesForHearsay(t *testing.T) {
	c := newCast(t, 4).leaderless()
	for secondVote, want := range map[string][]string{"a": {"PREPARE(2, a)"}, "b": nil} {
		a := c.actor(3).judges("a", qbft.Hearsay).timesOut().says("ROUND-CHANGE(2)")
		a.hears(c.proposal(2, "a", c.unprepared(0, 2, "a"), c.unprepared(1, 2, secondVote), c.unprepared(2, 2, "b")))
		a.says(want...)
	}
}

func TestALeaderSeesWhichValuesItsReportsProve(t *testing.T) {
	c := newCast(t, 4).leaderless()
	leader := c.actor(1).offers("b")
	leader.hears(c.prepares(1, "b", 2)...).hears(c.prepares(1, "a", 0, 3)...)
	leader.hears(c.unprepared(0, 2, "a"), c.unprepared(2, 2, "b"))
	want := []qbft.Candidate{{Value: []byte("b"), Proven: true}, {Value: []byte("a")}}
	if !reflect.DeepEqual(leader.judge.candidates, want) {
		t.Errorf("the candidates are %+v, want %+v", leader.judge.candidates, want)
	}
}

func TestOnlyFirstVotesStandInForACheck(t *testing.T) {
	c := newCast(t, 4).leaderless()
	checker := func() *actor { return c.actor(3).judges("a", qbft.Checking).timesOut().says("ROUND-CHANGE(2)") }
	proposal := func(secondVote string) letter {
		return c.proposal(2, "a", c.unprepared(0, 2, "a"), c.unprepared(1, 2, secondVote), c.unprepared(2, 2, "b"))
	}
	checker().hears(proposal("a")).says("PREPARE(2, a)")

	a := checker().hears(proposal("b")).hears(c.prepares(2, "a", 0, 1)...).says()
	a.judges("a", qbft.FirstHand).says("PREPARE(2, a)", "COMMIT(2, a)")

	// A member that has decided checks nothing more, and the others may need its vote.
	checker().hears(c.decided("a", 0, 1)...).says().hears(proposal("b")).says("PREPARE(2, a)")
}

func TestALeaderThatHadNoChoiceIsNotTheAuthor(t *testing.T) {
	c := newCast(t, 4)
	again := c.proposal(2, "a", c.unprepared(0, 2, "a"), c.unprepared(1, 2, "a"), c.unprepared(2, 2, "a"))
	a := c.actor(3).hears(again).hears(c.decided("a", 0, 1)...).decides("a")
	if author, seen := a.Author(); !seen || author != 0 {
		t.Errorf("by the reports alone the author is %d (seen: %v), want the first leader", author, seen)
	}
	if author, seen := a.hears(c.firstProposal("a")).Author(); !seen || author != 0 {
		t.Errorf("the author is %d (seen: %v), want the first leader", author, seen)
	}
}
