package qbft_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/splitkey/splitkey/internal/core/qbft"
)

// balloter is a member that keeps to its ballot for as long as it can, as package agreement has it do.
type balloter struct {
	*actor // its Instance is nil until the ballot has ended
	marker *marker
	ballot qbft.Ballot
	input  []byte
	waits  bool // for a quorum's sightings
}

func (c *cast) balloter() *balloter {
	const self = 0
	b := &balloter{actor: c.actor(self), marker: &marker{self: self}}
	b.Instance, b.marks = nil, true
	b.ballot = qbft.NewBallot(len(c.Keys), self, struct {
		*judge
		*marker
	}{b.judge, b.marker})
	return b
}

func (b *balloter) leaves() *actor {
	if b.Instance == nil {
		b.ballot.Prove()
		b.Instance = b.ballot.Continue(b.cast.Committee, b.cast.secrets[b.self], b.judge, b.marker)
		b.said = append(b.said, b.Offer(b.input)...)
	}
	return b.actor
}

func (b *balloter) took(cast, fits bool) bool {
	if fits && !b.waits && b.ballot.Provable() || cast && !b.waits && b.ballot.Vote().Bare {
		b.ballot.Prove()
		cast = b.ballot.Mark() || cast
	}
	if cast {
		b.said = append(b.said, qbft.Outgoing{To: qbft.Everyone, Message: b.ballot.Vote()})
	}
	return fits
}

func (b *balloter) offers(value string) *balloter {
	if b.Instance != nil || !b.took(b.ballot.Offer([]byte(value))) {
		b.leaves().offers(value)
	}
	b.input = []byte(value)
	return b
}

func (b *balloter) hears(letters ...letter) *balloter {
	for _, l := range letters {
		if b.Instance != nil || !b.took(b.ballot.Receive(l.from, l.Message)) {
			out, _ := b.leaves().Receive(l.from, l.Message)
			b.said = append(b.said, out...)
		}
	}
	return b
}

func TestABallotDecidesOnMarksWithNoInstance(t *testing.T) {
	c := newCast(t, 4).leaderless()
	b := c.balloter().offers("a")
	b.says("PREPARE(1, a)")
	b.hears(c.sighted(1, "a")).says("MARKED(1, a)")
	b.hears(c.marks("a", 1)...).hears(c.marks("a", 1)...).hears(c.commits(1, "a", 2)...)
	if b.ballot.Decision() != nil {
		t.Fatal("two marks have decided")
	}
	if b.hears(c.marks("a", 3)...).says(); b.Instance != nil || string(b.ballot.Decision()) != "a" {
		t.Fatalf("it has an instance: %v, and has decided %q", b.Instance != nil, b.ballot.Decision())
	}
}

func TestAnInstanceKeepsTheMarkAndTheDecisionOfItsBallot(t *testing.T) {
	c := newCast(t, 4).leaderless()
	marked := func() *balloter {
		b := c.balloter().hears(c.sighted(1, "a")).offers("a")
		b.says("MARKED(1, a)")
		return b
	}
	other := c.proposal(2, "b", c.roundChanges(2, 1, 2, 3)...)
	if marked().hears(other).LastVote()[0] != 'a' {
		t.Error("it has voted against its mark")
	}
	decided := marked().hears(c.marks("a", 1, 2)...)
	decided.judge.verdicts["a"] = qbft.Invalid
	decided.hears(c.marks("c", 3)...).says().decides("a") // and it has not waived
}

func (c *cast) bareMark(from qbft.Member) letter {
	l := c.sighted(from, "a")
	l.Marked, l.Bare = true, true
	return l
}

func falsified(l letter) letter {
	l.Sightings[0].Signature[0]++
	return l
}

func TestABallotMarksWithNoCheckOnlyOnAQuorumsOwnSightings(t *testing.T) {
	c := newCast(t, 7).leaderless()
	b := c.balloter()
	b.waits = true
	b.offers("a").says("PREPARE(1, a)")
	follower := c.bareMark(4)
	follower.Sightings = nil
	b.hears(falsified(c.sighted(1, "a")), falsified(c.sighted(2, "a")), c.sighted(3, "a"), c.sighted(3, "a"), follower).says()
	if b.hears(c.bareMark(5)); len(b.said) != 1 || !b.said[0].Bare || len(b.said[0].Sightings) != 1 {
		t.Fatalf("it has said %+v", b.said)
	}
	b.says("MARKED(1, a)")
	if cheats := b.ballot.Prove(); !slices.Equal(cheats, []qbft.Member{1, 2}) || b.ballot.Vote().Bare {
		t.Errorf("it has caught %v, and votes %+v", cheats, b.ballot.Vote())
	}
	b.leaves().timesOut().says("MARKED(1, a) to 1", "ROUND-CHANGE(2; voted a in 1)")
}

func TestAFalseSightingDrawsNoMarkFromABallot(t *testing.T) {
	c := newCast(t, 4).leaderless()
	b := c.balloter().offers("a")
	b.says("PREPARE(1, a)")
	b.hears(falsified(c.sighted(1, "a"))).says()
	c.balloter().hears(falsified(c.marks("a", 3)[0])).says()
	b.hears(c.sighted(2, "a")).says("MARKED(1, a)")
}

func TestAnInstanceCountsABareMarkOnlyOnceItsValueHasAProof(t *testing.T) {
	c := newCast(t, 4).leaderless()
	c.marking(0, marker{}).offers("b").hears(c.bareMark(3)).hears(c.prepares(1, "b", 1, 2)...).says("PREPARE(1, b)", "COMMIT(1, b)")
	a := c.marking(0, marker{}).hears(c.bareMark(3)).says()
	a.hears(c.bareMark(2)).says("MARKED(1, a)").decides("a")
}

// drawLetter draws mostly what a ballot takes, and otherwise anything that a liar could send in its place.
func drawLetter(random *rand.Rand, c *cast) letter {
	from, value := qbft.Member(1+random.IntN(len(c.Keys)-1)), "a"
	if random.IntN(25) == 0 {
		value = vocabulary[random.IntN(len(vocabulary))]
	}
	l := c.sighted(from, value)
	if random.IntN(2) == 0 {
		l = c.marks(value, from)[0]
	}
	switch random.IntN(60) {
	case 0:
		l.Sightings = nil
	case 1:
		l.Round++
	case 2:
		l.Marked = !l.Marked
	case 3:
		l.Digest[0]++
	case 4:
		l.Sightings[0].Signer = qbft.Member(random.IntN(len(c.Keys) + 1))
	case 5:
		l.Type = qbft.Type(random.IntN(9))
	case 6:
		l = c.addressed(0, c.unprepared(from, 2, value))
	case 7:
		l = c.proposal(2, "b", c.roundChanges(2, firstMembers(len(c.Keys))[1:]...)...)
	case 8, 9, 10, 11:
		l = c.commits(1, value, from)[0]
	}
	return l
}

// gist leaves out whose sightings make up a proof.
func gist(said []qbft.Outgoing) (text string) {
	for _, out := range said {
		text += fmt.Sprintln(out.To, line(out.Message), out.Bare, len(out.Sightings))
	}
	return text
}

// So all that model/marks and this package's other tests show of an instance holds of a member that begins on a ballot.
func TestAMemberSaysAndDecidesTheSameWithABallotAsWithAnInstanceAlone(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	casts, onBallots := []*cast{newCast(t, 4).leaderless(), newCast(t, 7).leaderless()}, 0
	for run := range 1500 {
		c := casts[run%2]
		alone, b := c.marking(0, marker{}), c.balloter()
		if random.IntN(4) == 0 {
			alone.judge.verdicts["a"], b.judge.verdicts["a"] = qbft.Hearsay, qbft.Hearsay
		}
		steps, offerAt := 1+random.IntN(4*len(c.Keys)), random.IntN(2*len(c.Keys))
		for step := range steps {
			if step == offerAt {
				own := []string{"a", "a", "a", "b", "c"}[random.IntN(5)]
				alone.offers(own)
				b.offers(own)
			}
			l := drawLetter(random, c)
			out, _ := alone.Receive(l.from, l.Message)
			alone.said = append(alone.said, out...)
			if b.hears(l); b.Instance == nil && !slices.Equal(b.ballot.Decision(), alone.Decision()) {
				t.Fatalf("run %d: the ballot has decided %q, and the instance %q", run, b.ballot.Decision(), alone.Decision())
			}
		}
		if b.Instance == nil && b.ballot.Decision() != nil {
			onBallots++
		}
		got, want := b.leaves().timesOut(), alone.timesOut()
		if gist(got.said) != gist(want.said) || !slices.Equal(got.Decision(), want.Decision()) {
			t.Fatalf("run %d: it has said\n%v, and alone\n%v", run, gist(got.said), gist(want.said))
		}
	}
	if onBallots < 100 {
		t.Errorf("only %d runs were decided on a ballot", onBallots)
	}
}
