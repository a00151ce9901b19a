package agreement

import (
	"bytes"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/instance"
	"github.com/splitkey/splitkey/internal/core/wire"
)

// Mailer sends the votes that an operator's ballots have cast in one step: one frame for each peer, whatever the number
// of committees that they share. A peer that does not know that frame gets one for each committee.
type Mailer struct {
	step  *instance.Stepper
	knows func(peer cluster.OperatorID, tag byte) bool

	cast    []*HeadVote
	letters []letter
	byPeer  map[cluster.OperatorID]int // places in letters
}

type letter struct {
	to    cluster.OperatorID
	knows bool
	wire.Votes
}

// NewMailer returns a mailer with nothing to send. knows reports whether a peer has announced a frame's tag.
func NewMailer(step *instance.Stepper, knows func(peer cluster.OperatorID, tag byte) bool) *Mailer {
	return &Mailer{step: step, knows: knows, byPeer: map[cluster.OperatorID]int{}}
}

// post has a ballot's vote sent. It takes the place of one that has yet to leave.
func (m *Mailer) post(v *HeadVote) {
	if v.unsent.Type == 0 {
		m.cast = append(m.cast, v)
	}
	v.unsent = v.ballot.Vote()
}

// Pending counts the votes that have yet to leave.
func (m *Mailer) Pending() int { return len(m.cast) }

// Flush sends the votes. It ends every step.
func (m *Mailer) Flush() {
	if len(m.cast) == 0 {
		return
	}
	for _, v := range m.cast {
		for place, id := range v.Committee.Members {
			if id != v.Self {
				m.address(m.letterTo(id), v, place)
			}
		}
		v.unsent.Type = 0
	}
	for i := range m.letters {
		m.send(&m.letters[i])
	}
	m.cast, m.letters = nil, m.letters[:0]
	clear(m.byPeer)
}

func (m *Mailer) letterTo(peer cluster.OperatorID) *letter {
	at, begun := m.byPeer[peer]
	if !begun {
		at = len(m.letters)
		m.byPeer[peer], m.letters = at, append(m.letters, letter{to: peer, knows: m.knows(peer, wire.TagVotes)})
	}
	return &m.letters[at]
}

// address adds a vote to the letter for the member at a place.
func (m *Mailer) address(l *letter, v *HeadVote, place int) {
	if !l.knows {
		m.step.Send(l.to, &wire.Consensus{Instance: v.ID, Message: v.provenVote(), Delays: v.Meters.Delays()})
		return
	}
	if len(l.Votes.Votes) == wire.MaxVotes || l.Slot != v.ID.Slot || l.Kind != v.ID.Kind || !bytes.Equal(l.Value, v.unsent.Value) {
		m.send(l)
		l.Slot, l.Kind, l.Value, l.Delay = v.ID.Slot, v.ID.Kind, v.unsent.Value, v.Meters[place].Inward()
	}
	l.Votes.Votes = append(l.Votes.Votes, wire.FirstVote{Committee: v.ID.Committee, Marked: v.unsent.Marked, Sightings: v.unsent.Sightings})
}

func (m *Mailer) send(l *letter) {
	if len(l.Votes.Votes) > 0 {
		m.step.Send(l.to, &l.Votes)
		l.Votes.Votes = l.Votes.Votes[:0]
	}
}
