package qbft_test

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/splitkey/splitkey/internal/core/qbft"
)

// marker takes "a" and "c" for blocks of the slot, and sights them. A genuine sighting has its digest for a signature.
// As a leader it waits for reports while it is patient.
type marker struct {
	self                   qbft.Member
	late, patient, hurried bool
}

func sighting(signer qbft.Member, d qbft.Digest) qbft.Sighting {
	s := qbft.Sighting{Signer: signer}
	copy(s.Signature[:], d[:])
	return s
}

func (m *marker) Sight(d qbft.Digest, value []byte) (qbft.Sighting, bool) {
	return sighting(m.self, d), string(value) != "b"
}
func (*marker) Genuine(d qbft.Digest, s qbft.Sighting) bool { return s == sighting(s.Signer, d) }
func (m *marker) Timely() bool                              { return !m.late }
func (m *marker) AwaitsReports() bool                       { return m.patient }
func (m *marker) LastChance() bool                          { return m.hurried }

func (a *actor) marksBy(m *marker) *actor {
	m.self, a.marks = a.self, true
	a.UseMarks(m)
	return a
}

func (c *cast) marking(self qbft.Member, m marker) *actor { return c.actor(self).marksBy(&m) }

// sighted is a first vote with its sender's sighting.
func (c *cast) sighted(from qbft.Member, value string) letter {
	vote := c.vote(qbft.Prepare, from, 1, value)
	vote.Sightings = []qbft.Sighting{sighting(from, vote.Digest)}
	return vote
}

// marks are marked votes, whose proof is by the last f+1 members.
func (c *cast) marks(value string, from ...qbft.Member) []letter {
	votes := c.prepares(1, value, from...)
	for i := range votes {
		votes[i].Marked = true
		for _, signer := range firstMembers(len(c.Keys))[2*c.F():] {
			votes[i].Sightings = append(votes[i].Sightings, sighting(signer, digest(value)))
		}
	}
	return votes
}

func TestAMemberMarksOnFPlusOneSightingsAndAQuorumOfMarksDecides(t *testing.T) {
	c := newCast(t, 4).leaderless()
	a := c.marking(0, marker{}).offers("a").says("PREPARE(1, a)")
	a.hears(c.sighted(1, "a")).says("MARKED(1, a)")
	a.hears(c.sighted(2, "a")).hears(c.marks("a", 1)...).says().decides(nothing)
	a.hears(c.marks("a", 3)...).says().decides("a")
}

func TestAVoteWithNoSightingDrawsNoMark(t *testing.T) {
	c := newCast(t, 4).leaderless()
	c.marking(0, marker{}).offers("a").hears(c.prepares(1, "a", 1, 2)...).says("PREPARE(1, a)", "COMMIT(1, a)")
	follower := c.marking(0, marker{}).judges("a", qbft.Hearsay)
	follower.hears(c.sighted(1, "a")).hears(c.prepares(1, "a", 2)...).says("PREPARE(1, a)", "COMMIT(1, a)")
}

func TestAMarkerCommitsTooOnceAnotherMemberMayNotMark(t *testing.T) {
	c := newCast(t, 4).leaderless()
	marked := func(m *marker) *actor {
		return c.actor(0).marksBy(m).hears(c.sighted(1, "a")).offers("a").says("MARKED(1, a)")
	}
	marked(&marker{}).hears(c.sighted(2, "a")).says().hears(c.commits(1, "a", 2)...).says("COMMIT(1, a)")
	marked(&marker{}).hears(c.sighted(2, "a")).says().hears(c.prepares(1, "b", 3)...).says("COMMIT(1, a)")
	clock := &marker{}
	a := marked(clock)
	clock.late = true
	a.hears(c.sighted(2, "a")).says("COMMIT(1, a)")
}

func TestALateMemberMarksOnlyBehindFPlusOneMarks(t *testing.T) {
	c := newCast(t, 4).leaderless()
	a := c.marking(0, marker{late: true}).judges("a", qbft.Hearsay).hears(c.marks("a", 1)...).says("PREPARE(1, a)")
	a.hears(c.marks("a", 2)...).says("MARKED(1, a)", "COMMIT(1, a)").decides("a")
}

func TestAMarkWithNoProofIsRefused(t *testing.T) {
	c := newCast(t, 4).leaderless()
	for name, spoil := range map[string]func(*letter){
		"no sighting":         func(l *letter) { l.Sightings = nil },
		"f sightings":         func(l *letter) { l.Sightings = l.Sightings[1:] },
		"one sighting twice":  func(l *letter) { l.Sightings[0] = l.Sightings[1] },
		"a stranger's":        func(l *letter) { l.Sightings[0].Signer = 4 },
		"another's, unmarked": func(l *letter) { l.Marked, l.Sightings = false, l.Sightings[:1] },
		"a later vote":        func(l *letter) { l.Round, l.Value = 2, nil },
		"a Commit":            func(l *letter) { l.Type, l.Value = qbft.Commit, nil },
	} {
		t.Log(name)
		l := c.marks("a", 3)[0]
		spoil(&l)
		c.marking(0, marker{}).refuses(l, qbft.ErrMalformed)
	}
	led := newCast(t, 4)
	led.marking(0, marker{}).refuses(led.marks("a", 3)[0], qbft.ErrMalformed)
	forged := c.marks("a", 3)[0]
	forged.Sightings[0] = sighting(2, digest("b"))
	c.marking(0, marker{}).refuses(forged, qbft.ErrSignature)
	if _, err := c.actor(0).Receive(3, c.marks("a", 3)[0].Message); err == nil {
		t.Error("an instance that uses no marks took one")
	}
}

func TestTheSightingsOfFMembersProveNoValue(t *testing.T) {
	c := newCast(t, 4).leaderless()
	a := c.marking(0, marker{}).judges("a", qbft.Hearsay).hears(c.sighted(1, "a"))
	a.hears(c.proposal(2, "a", c.roundChanges(2, 1, 2, 3)...)).says("ROUND-CHANGE(2)")
}

// Member 1 leads and lies. For all that member 0 knows, members 1 and 3 have marked "a" too.
func TestAMarkHoldsItsSenderUntilItIsRuledOut(t *testing.T) {
	c := newCast(t, 4).leaderless()
	held := func() *actor {
		a := c.marking(0, marker{}).hears(c.sighted(1, "a")).offers("a").says("MARKED(1, a)")
		a.hears(c.proposal(2, "b", c.unprepared(0, 2, "a"), c.unprepared(1, 2, "b"), c.unprepared(2, 2, "b")))
		return a.hears(c.vote(qbft.Second, 1, 1, "b")).says("MARKED(1, a) to 1", "ROUND-CHANGE(2; voted a in 1)")
	}
	held().hears(c.prepares(1, "c", 3)...).says("PREPARE(2, b)")
	held().hears(c.vote(qbft.Second, 2, 1, "b")).says("PREPARE(2, b)")
	held().hears(c.commits(1, "b", 2)...).says("PREPARE(2, b)")
	held().hears(c.prepares(1, "a", 3)...).says() // its mark may have been taken off
}

func TestOnlyTheWaiversOfAllMembersReleaseAMark(t *testing.T) {
	c := newCast(t, 4).leaderless()
	waiver := func(from qbft.Member) letter { return c.vote(qbft.Waive, from, 1, nothing) }
	marked := func() *actor { return c.marking(0, marker{}).hears(c.marks("a", 3)...).says("MARKED(1, a)") }
	waived := func() *actor { return marked().hears(c.marks("c", 1)...).says("WAIVE(1, ?)") }
	a := waived().hears(c.proposal(2, "c", c.roundChanges(2, 1, 2, 3)...), waiver(1), waiver(2))
	a.says("MARKED(1, a) to 1", "ROUND-CHANGE(2; voted a in 1)").hears(waiver(3)).says("PREPARE(2, c)")

	waived().hears(c.marks("a", 2)...).decides(nothing)
	marked().hears(c.marks("a", 2)...).decides("a").hears(c.marks("c", 1)...).says("SECOND(1, a)")
}

func TestACommitAgainstAMarkWaitsForAQuorumOfSeconds(t *testing.T) {
	c := newCast(t, 4).leaderless()
	split := func(other letter) *actor {
		return c.marking(0, marker{}).offers("b").says("PREPARE(1, b)").hears(other).hears(c.prepares(1, "b", 1, 2)...)
	}
	a := split(c.marks("a", 3)[0]).says("SECOND(1, b)")
	a.hears(c.vote(qbft.Second, 1, 1, "b")).says()
	a.hears(c.commits(1, "b", 2)...).says("COMMIT(1, b)")
	split(c.sighted(3, "a")).says("COMMIT(1, b)")
}

func TestACommitAgainstAMarkDoesNotWaitIfNoLaterLeaderCouldFinish(t *testing.T) {
	c := newCast(t, 4).leaderless()
	a := c.marking(0, marker{hurried: true}).offers("b").says("PREPARE(1, b)")
	a.hears(c.marks("a", 3)...).hears(c.prepares(1, "b", 1, 2)...).says("COMMIT(1, b)")
}

func TestAFalseClaimDoesNotDrawALeaderAwayFromAMarkedValue(t *testing.T) {
	c := newCast(t, 4).leaderless()
	a := c.marking(1, marker{patient: true}).hears(c.sighted(0, "a")).offers("a").says("MARKED(1, a)")
	a.hears(c.claim(3, 2, 1, "b", "b"), c.unprepared(2, 2, "b")).says("ROUND-CHANGE(2)")
	a.hears(c.unprepared(0, 2, "a")).says("PROPOSE(2, a)", "PREPARE(2, a)")
}

// Member 3 may lie, and have shown the proof to the leader alone.
func TestALeaderProposesAMarkedBlockThatItLacksWithTheProof(t *testing.T) {
	c := newCast(t, 4).leaderless()
	lacking := func(self qbft.Member) *actor {
		return c.marking(self, marker{}).judges("a", qbft.Hearsay).offers("b").says("PREPARE(1, b)")
	}
	leader := lacking(1).hears(c.marks("a", 3)...).hears(c.unprepared(3, 2, "a"), c.unprepared(2, 2, "b"))
	proposal := leader.said[len(leader.said)-2].Message
	leader.says("ROUND-CHANGE(2)", "PROPOSE(2, a)", "PREPARE(2, a)")
	lacking(0).hears(letter{1, proposal}).says("ROUND-CHANGE(2; voted b in 1)", "PREPARE(2, a)")
}

// Member 0 may lie, and have sent its Second to the leader alone. Member 3 is then still held.
func TestALeaderDoesNotCountOnSecondsThatOthersMayLack(t *testing.T) {
	c := newCast(t, 4).leaderless()
	a := c.marking(1, marker{}).offers("b").says("PREPARE(1, b)")
	a.hears(c.marks("a", 3)...).hears(c.vote(qbft.Second, 0, 1, "b"), c.vote(qbft.Second, 2, 1, "b"))
	a.hears(c.unprepared(3, 2, "a"), c.unprepared(2, 2, "b")).says("ROUND-CHANGE(2)", "PROPOSE(2, a)", "PREPARE(2, a)")
}

// falseMark gives a liar's first vote its sighting, or a mark if an honest member's sighting completes a proof.
func (a attack) falseMark(vote letter) letter {
	value := word(vote.Digest)
	provable := slices.ContainsFunc(a.seen(qbft.Prepare, 1), func(l letter) bool {
		return l.Digest == vote.Digest && l.Sightings != nil
	})
	if provable && a.chance(true) {
		return a.marks(value, vote.from)[0]
	}
	return a.sighted(vote.from, value)
}

// In a mixed committee each honest member marks, is late, or has no marker, as in the earlier program.
// The slot then has two blocks too. Otherwise each honest mark comes in time, and all must decide.
// A member never has a block at first hand but the one that it offers.
func TestAgreementHoldsWhicheverMembersMark(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c := newCast(t, rapid.SampledFrom([]int{4, 4, 4, 7}).Draw(t, "n")).leaderless()
		members := rapid.Permutation(firstMembers(len(c.Keys))).Draw(t, "members")
		c.FirstLeader = rapid.SampledFrom(members).Draw(t, "first leader")
		a := attack{newNetwork(c, members[:c.F()], nothing), t}
		mixed := rapid.Bool().Draw(t, "mixed")
		markers := a.offerBlocks(mixed)
		for range a.honest {
			for _, m := range a.honest {
				a.deliver(m, func(l letter) bool { return l.Marked && !mixed })
			}
		}
		for k := range markers {
			markers[k].late = !mixed || a.chance(false)
			markers[k].hurried = mixed && a.chance(false)
		}
		for r := qbft.Round(1); r <= 4; r++ {
			a.playRound(r)
			for _, m := range a.honest {
				m.hears(each(a.faulty, func(liar qbft.Member) letter { return c.vote(qbft.Waive, liar, 1, nothing) })...)
				a.deliver(m, func(l letter) bool { return l.Type == qbft.Waive })
			}
		}
		a.heal(markers)
		decidable := a.decidable()
		if len(a.seen(qbft.Waive, 1)) == len(a.honest) {
			a.sent = slices.DeleteFunc(a.sent, func(l letter) bool { return l.Marked })
			decidable = a.decidable()
		}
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

// offerBlocks has each honest member offer a value, which the liars may sight towards that member alone.
func (a attack) offerBlocks(mixed bool) []marker {
	markers, inputs := make([]marker, len(a.honest)), []string{"a", "b"}
	if mixed {
		inputs = append(inputs, "c")
	}
	for k, m := range a.honest {
		if !mixed || a.chance(true) {
			m.marksBy(&markers[k])
		}
		input := rapid.SampledFrom(inputs).Draw(a.random, "input")
		m.judges("a", qbft.Hearsay).judges("c", qbft.Hearsay).judges(input, qbft.FirstHand).offers(input)
		for _, liar := range a.faulty {
			if a.chance(true) {
				m.hears(a.sighted(liar, input))
			}
		}
		m.offers("b") // what it proposes as a free leader: the older head, which every member has
	}
	return markers
}

// heal delivers all that was sent, and runs rounds in which the liars are silent and each leader has every report.
func (a attack) heal(markers []marker) {
	a.drain()
	for range a.F() + 2 {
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
}
