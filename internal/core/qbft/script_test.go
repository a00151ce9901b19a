package qbft_test

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"

	"github.com/splitkey/splitkey/internal/core/qbft"
)

// Values are short words.
const (
	invalid = "invalid" // the one value that members judge invalid
	nothing = ""
)

var vocabulary = []string{"a", "b", "c", invalid}

// judge has every valid value at first hand, unless a test has given another verdict. As a leader it chooses its input.
type judge struct {
	verdicts   map[string]qbft.Verdict
	asked      int              // how many verdicts were asked for
	candidates []qbft.Candidate // of the last choice
}

func (j *judge) Verdict(value []byte) qbft.Verdict {
	j.asked++
	if verdict, given := j.verdicts[string(value)]; given {
		return verdict
	}
	return qbft.FirstHand
}

func (*judge) Behind([]byte) []qbft.Digest { return nil }

func (j *judge) Choose(input []byte, candidates []qbft.Candidate) []byte {
	j.candidates = candidates
	return input
}

// tester is what *testing.T and *rapid.T have in common.
type tester interface {
	Helper()
	Fatalf(format string, args ...any)
}

// cast holds every member's key, so it can write anyone's lines. Member r-1 leads round r.
type cast struct {
	qbft.Committee
	t       tester
	secrets []ed25519.PrivateKey
}

func newCast(t tester, n int) *cast {
	c := &cast{t: t, Committee: qbft.Committee{Instance: []byte("this duty")}}
	for m := range n {
		key := ed25519.NewKeyFromSeed(bytes.Repeat([]byte{byte(m)}, ed25519.SeedSize))
		c.secrets, c.Keys = append(c.secrets, key), append(c.Keys, key.Public().(ed25519.PublicKey))
	}
	return c
}

// leaderless returns the cast with no leader in round 1.
func (c cast) leaderless() *cast {
	c.Leaderless = true
	return &c
}

// letter is a message with the link that it comes on.
type letter struct {
	from qbft.Member
	qbft.Message
}

func digest(value string) qbft.Digest {
	if value == nothing {
		return qbft.Digest{}
	}
	return qbft.DigestOf([]byte(value))
}

func (c *cast) vote(t qbft.Type, from qbft.Member, r qbft.Round, value string) letter {
	m := qbft.Message{Type: t, Round: r, Digest: digest(value)}
	if t == qbft.Prepare && !c.Led(r) {
		m.Value = []byte(value)
	}
	return letter{from, m}
}

func each(from []qbft.Member, write func(qbft.Member) letter) (sent []letter) {
	for _, m := range from {
		sent = append(sent, write(m))
	}
	return sent
}

func (c *cast) prepares(r qbft.Round, value string, from ...qbft.Member) []letter {
	return each(from, func(m qbft.Member) letter { return c.vote(qbft.Prepare, m, r, value) })
}

func (c *cast) commits(r qbft.Round, value string, from ...qbft.Member) []letter {
	return each(from, func(m qbft.Member) letter { return c.vote(qbft.Commit, m, r, value) })
}

func (c *cast) decided(value string, from ...qbft.Member) []letter {
	return each(from, func(m qbft.Member) letter {
		return letter{m, qbft.Message{Type: qbft.Decided, Round: 1, Value: []byte(value)}}
	})
}

// roundChanges come from members that never voted or prepared.
func (c *cast) roundChanges(r qbft.Round, from ...qbft.Member) []letter {
	return each(from, func(m qbft.Member) letter { return c.unprepared(m, r) })
}

// unprepared comes from a member that never prepared. Its votes start with round 1.
func (c *cast) unprepared(from qbft.Member, r qbft.Round, voted ...string) letter {
	return c.claim(from, r, 0, nothing, voted...)
}

// claim is a RoundChange as the leader gets it.
func (c *cast) claim(from qbft.Member, r, prepared qbft.Round, value string, voted ...string) letter {
	report := qbft.RoundChangeReport{Signer: from, Round: r, Prepared: prepared, Digest: digest(value), Voted: make([]qbft.Digest, max(r, 1)-1)}
	for i := range min(len(voted), len(report.Voted)) {
		report.Voted[i] = digest(voted[i])
	}
	return c.sign(letter{from, qbft.Message{Type: qbft.RoundChange, Round: r, Value: []byte(value), Reports: []qbft.RoundChangeReport{report}}})
}

// sign signs a RoundChange's report afresh, with the sender's key.
func (c *cast) sign(l letter) letter {
	l.Reports = []qbft.RoundChangeReport{c.Sign(c.secrets[int(l.from)%len(c.secrets)], l.Reports[0])}
	return l
}

func (c *cast) proposal(r qbft.Round, value string, roundChanges ...letter) letter {
	m := qbft.Message{Type: qbft.Propose, Round: r, Value: []byte(value)}
	for _, l := range roundChanges {
		m.Reports = append(m.Reports, l.Reports...)
	}
	return letter{c.Leader(r), m}
}

func (c *cast) firstProposal(value string) letter { return c.proposal(1, value) }

// addressed takes the report off a RoundChange, unless it goes to the leader.
func (c *cast) addressed(to qbft.Member, l letter) letter {
	if l.Type == qbft.RoundChange && to != c.Leader(l.Round) {
		l.Reports, l.Value = nil, nil
	}
	return l
}

// actor is a real instance, with what it has said since the script last listened.
type actor struct {
	*qbft.Instance
	judge *judge
	cast  *cast
	self  qbft.Member
	said  []qbft.Outgoing
	marks bool // it has a Marker. Otherwise its links take off marks and sightings
}

func (c *cast) actor(self qbft.Member) *actor {
	j := &judge{verdicts: map[string]qbft.Verdict{invalid: qbft.Invalid}}
	return &actor{Instance: qbft.New(c.Committee, self, c.secrets[self], j), judge: j, cast: c, self: self}
}

// judges changes the member's verdict on a value.
func (a *actor) judges(value string, verdict qbft.Verdict) *actor {
	a.judge.verdicts[value] = verdict
	a.said = append(a.said, a.Rejudge()...)
	return a
}

func (a *actor) offers(value string) *actor {
	a.said = append(a.said, a.Offer([]byte(value))...)
	return a
}

func (a *actor) timesOut() *actor {
	a.said = append(a.said, a.Timeout()...)
	return a
}

func (a *actor) hears(letters ...letter) *actor {
	a.cast.t.Helper()
	for _, l := range letters {
		a.receives(a.cast.addressed(a.self, l), nil)
	}
	return a
}

func (a *actor) receives(l letter, want error) {
	a.cast.t.Helper()
	if !a.marks {
		l.Marked, l.Bare, l.Sightings = false, false, nil
	}
	sent, err := a.Receive(l.from, l.Message)
	if !errors.Is(err, want) {
		a.cast.t.Fatalf("member %d took %s from member %d with error %v, want %v", a.self, line(l.Message), l.from, err, want)
	}
	a.said = append(a.said, sent...)
}

// refuses expects a message to be called a cheat, and to have no other effect.
func (a *actor) refuses(l letter, why error) *actor {
	a.cast.t.Helper()
	phase := a.Phase()
	a.receives(l, why)
	return a.says().decides(nothing).stands(phase)
}

// says expects exactly these lines, each of which its readers would accept.
// A RoundChange must go to every other member, and is one line: the leader's copy.
func (a *actor) says(want ...string) *actor {
	a.cast.t.Helper()
	var got []string
	others := slices.Delete(firstMembers(len(a.cast.Keys)), int(a.self), int(a.self)+1)
	owed := others[:0] // the readers of the RoundChange in hand
	for _, out := range a.said {
		reader, text := out.To, line(out.Message)
		switch {
		case out.Type == qbft.RoundChange:
			if len(owed) == 0 {
				owed, got = others, append(got, text)
			} else if len(out.Reports) > 0 {
				got[len(got)-1] = text
			}
			if reader == owed[0] {
				owed = owed[1:]
			}
		case reader == qbft.Everyone:
			reader, got = others[0], append(got, text)
		default:
			got = append(got, fmt.Sprint(text, " to ", reader))
		}
		a.cast.actor(reader).receives(letter{a.self, out.Message}, nil)
	}
	if a.said = nil; !slices.Equal(got, want) || len(owed) > 0 {
		a.cast.t.Fatalf("member %d said %q and left out members %v, want %q", a.self, got, owed, want)
	}
	return a
}

func (a *actor) decides(want string) *actor {
	a.cast.t.Helper()
	if got := string(a.Decision()); got != want {
		a.cast.t.Fatalf("member %d decided %q, want %q", a.self, got, want)
	}
	return a
}

func (a *actor) stands(want qbft.Phase) *actor {
	a.cast.t.Helper()
	if got := a.Phase(); got != want {
		a.cast.t.Fatalf("member %d is at %+v, want %+v", a.self, got, want)
	}
	return a
}

// line writes a message as the paper does, without the instance.
func line(m qbft.Message) string {
	name := map[qbft.Type]string{
		qbft.Propose: "PROPOSE", qbft.Prepare: "PREPARE", qbft.Commit: "COMMIT", qbft.RoundChange: "ROUND-CHANGE", qbft.Decided: "DECIDED",
		qbft.Second: "SECOND", qbft.Waive: "WAIVE",
	}[m.Type]
	if m.Marked {
		name = "MARKED"
	}
	switch {
	case m.Type == qbft.Propose || m.Type == qbft.Decided:
		return fmt.Sprintf("%s(%d, %s)", name, m.Round, m.Value)
	case m.Type != qbft.RoundChange:
		return fmt.Sprintf("%s(%d, %s)", name, m.Round, word(m.Digest))
	}
	text := fmt.Sprint(m.Round)
	for _, report := range m.Reports {
		if report.Prepared != 0 {
			text += fmt.Sprintf(", %d, %s", report.Prepared, word(report.Digest))
		}
		for r, d := range report.Voted {
			if d != digest(nothing) {
				text += fmt.Sprintf("; voted %s in %d", word(d), r+1)
			}
		}
	}
	return fmt.Sprintf("%s(%s)", name, text)
}

func word(d qbft.Digest) string {
	for _, value := range vocabulary {
		if qbft.DigestOf([]byte(value)) == d {
			return value
		}
	}
	return "?"
}
