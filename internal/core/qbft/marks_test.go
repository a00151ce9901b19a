package qbft_test

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/splitkey/splitkey/internal/core/qbft"
)

// marker takes "a" for the slot's block, and marks it. As a leader it waits for reports while it is patient.
type marker struct{ expects, patient bool }

func (m marker) ExpectsMarks() bool              { return m.expects }
func (m marker) Marks(value []byte, _ bool) bool { return m.expects && m.Markable(value) }
func (marker) Markable(value []byte) bool        { return string(value) == "a" }
func (m marker) AwaitsReports() bool             { return m.patient }

func (c *cast) marking(self qbft.Member, m marker) *actor {
	a := c.actor(self)
	a.UseMarks(m)
	return a
}

func (c *cast) marks(from ...qbft.Member) []letter {
	votes := c.prepares(1, "a", from...)
	for i := range votes {
		votes[i].Marked = true
	}
	return votes
}

func TestAQuorumOfMarksDecides(t *testing.T) {
	c := newCast(t, 4).leaderless()
	a := c.marking(0, marker{expects: true}).offers("a").says("MARKED(1, a)")
	a.hears(c.marks(1)...).decides(nothing)
	a.hears(c.prepares(1, "a", 2)...).says("COMMIT(1, a)").decides(nothing)
	a.hears(c.marks(3)...).decides("a")
}

func TestAFollowerMarksOnlyBehindFPlusOneMarks(t *testing.T) {
	c := newCast(t, 4).leaderless()
	c.marking(0, marker{}).hears(c.marks(1, 2)...).says("MARKED(1, a)", "COMMIT(1, a)").decides("a")
	c.marking(0, marker{}).hears(c.marks(1)...).hears(c.prepares(1, "a", 2)...).says("PREPARE(1, a)", "COMMIT(1, a)")
}

func TestOnlyAFirstVoteCanBeMarked(t *testing.T) {
	c := newCast(t, 4).leaderless()
	for _, l := range slices.Concat(c.prepares(2, "a", 1), c.commits(1, "a", 1)) {
		l.Marked = true
		c.actor(0).refuses(l, qbft.ErrMalformed)
	}
	led := newCast(t, 4)
	led.actor(0).refuses(led.marks(1)[0], qbft.ErrMalformed)
}

// Member 1 leads and lies. For all that member 0 knows, members 1 and 3 have marked "a" too.
func TestAMarkHoldsItsSenderUntilItIsRuledOut(t *testing.T) {
	c := newCast(t, 4).leaderless()
	held := func() *actor {
		a := c.marking(0, marker{expects: true}).offers("a").says("MARKED(1, a)")
		a.hears(c.proposal(2, "b", c.unprepared(0, 2, "a"), c.unprepared(1, 2, "b"), c.unprepared(2, 2, "b")))
		return a.hears(c.vote(qbft.Second, 1, 1, "b")).says("ROUND-CHANGE(2; voted a in 1)")
	}
	held().hears(c.prepares(1, "c", 3)...).says("PREPARE(2, b)")
	held().hears(c.vote(qbft.Second, 2, 1, "b")).says("PREPARE(2, b)")
	held().hears(c.commits(1, "b", 2)...).says("PREPARE(2, b)")
	held().hears(c.prepares(1, "a", 3)...).says() // its mark may have been taken off
}

func TestACommitAgainstAMarkWaitsForAQuorumOfSeconds(t *testing.T) {
	c := newCast(t, 4).leaderless()
	split := func(m marker) *actor {
		return c.marking(0, m).offers("b").says("PREPARE(1, b)").hears(c.marks(3)...).hears(c.prepares(1, "b", 1, 2)...)
	}
	a := split(marker{expects: true}).says("SECOND(1, b)")
	a.hears(c.vote(qbft.Second, 1, 1, "b")).says()
	a.hears(c.commits(1, "b", 2)...).says("COMMIT(1, b)")
	split(marker{}).says("COMMIT(1, b)")
}

func TestAFalseClaimDoesNotDrawALeaderAwayFromAMarkedValue(t *testing.T) {
	c := newCast(t, 4).leaderless()
	a := c.marking(1, marker{expects: true, patient: true}).offers("a").says("MARKED(1, a)")
	a.hears(c.claim(3, 2, 1, "b", "b"), c.unprepared(2, 2, "b")).says("ROUND-CHANGE(2)")
	a.hears(c.unprepared(0, 2, "a")).says("PROPOSE(2, a)", "PREPARE(2, a)")
}

func TestALeaderProposesALoneBlockOnlyIfItHasThatBlock(t *testing.T) {
	c := newCast(t, 4).leaderless()
	for verdict, want := range map[qbft.Verdict]string{qbft.FirstHand: "a", qbft.Hearsay: "b"} {
		a := c.marking(1, marker{expects: true}).judges("a", verdict).offers("b").says("PREPARE(1, b)")
		a.hears(c.marks(3)...).hears(c.unprepared(3, 2, "a"), c.unprepared(2, 2, "b"))
		a.says("ROUND-CHANGE(2)", "PROPOSE(2, "+want+")", "PREPARE(2, "+want+")")
	}
}

// Member 0 may lie, and have sent its Second to the leader alone. Member 3 is then still held.
func TestALeaderDoesNotCountOnSecondsThatOthersMayLack(t *testing.T) {
	c := newCast(t, 4).leaderless()
	a := c.marking(1, marker{expects: true}).offers("b").says("PREPARE(1, b)")
	a.hears(c.marks(3)...).hears(c.vote(qbft.Second, 0, 1, "b"), c.vote(qbft.Second, 2, 1, "b"))
	a.hears(c.unprepared(3, 2, "a"), c.unprepared(2, 2, "b")).says("ROUND-CHANGE(2)", "PROPOSE(2, a)", "PREPARE(2, a)")
}

func TestOneMarkProvesNoValue(t *testing.T) {
	c := newCast(t, 4).leaderless()
	a := c.marking(0, marker{expects: true}).judges("a", qbft.Hearsay).hears(c.marks(1)...)
	a.hears(c.proposal(2, "a", c.roundChanges(2, 1, 2, 3)...)).says("ROUND-CHANGE(2)")
}

// Each honest member marks, only follows marks, or has no marker, as in the earlier program.
func TestAgreementHoldsWhicheverMembersMark(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c := newCast(t, rapid.SampledFrom([]int{4, 4, 4, 7}).Draw(t, "n")).leaderless()
		members := rapid.Permutation(firstMembers(len(c.Keys))).Draw(t, "members")
		c.FirstLeader = rapid.SampledFrom(members).Draw(t, "first leader")
		a := attack{newNetwork(c, members[:c.F()], nothing), t}
		mixed := rapid.Bool().Draw(t, "mixed")
		markers := make([]marker, len(a.honest))
		for k, m := range a.honest {
			if !mixed || a.chance(true) {
				markers[k].expects = !mixed || a.chance(true)
				m.UseMarks(&markers[k])
			}
			m.offers(rapid.SampledFrom([]string{"a", "b"}).Draw(t, "input"))
		}
		for _, m := range a.honest {
			a.deliver(m, func(l letter) bool { return l.Marked && !mixed })
		}
		for r := qbft.Round(1); r <= 4; r++ {
			a.playRound(r)
		}
		a.drain()
		for range c.F() + 2 {
			for k := range markers {
				markers[k].patient = true
			}
			a.timeOut()
			for k, m := range a.honest {
				markers[k].patient = false
				m.said = append(m.said, m.Resume()...)
			}
			a.drain()
		}
		decidable := a.decidable()
		if len(decidable) > 1 {
			t.Fatalf("could have decided %v", decidable)
		}
		for _, m := range a.honest {
			if decision := m.Decision(); !decidable[string(decision)] && (decision != nil || !mixed) {
				t.Fatalf("member %d decided %q, and could have decided %v", m.self, decision, decidable)
			}
		}
	})
}
