package poollog

import (
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// The guardian's word that some witnesses are gone is an order to retire them, which no entry can carry. Every witness
// that waits gets to see it, and nothing in the log uses it up. So it names the moment at which it was drafted, and
// counts for no later start. Previous holds 8 bytes of that Moment, then goneTag, and then the beginning of the log's
// last mandate.
const (
	goneTag = "is gone:"
	// goneSkew is how far a witness's clock may be ahead of the one that drafts the word.
	goneSkew = time.Second
)

// DraftGone returns the guardian's word, unsigned, that some witnesses are gone.
func (s *State) DraftGone(gone []cluster.OperatorID, now time.Time) Mandate {
	return Mandate{Pool: s.Pool, Previous: s.gonePrevious(now), Order: Order{Retire: gone}}
}

func (s *State) gonePrevious(at time.Time) (previous manifest.Digest) {
	binary.BigEndian.PutUint64(previous[:], uint64(MomentOf(at)))
	copy(previous[momentBytes:], goneTag+string(s.LastMandate[:]))
	return previous
}

// GoneAt returns when a mandate was drafted, if it has the form of that word.
func (m *Mandate) GoneAt() (_ time.Time, isWord bool) {
	isWord = len(m.Retire) > 0 && string(m.Previous[momentBytes:][:len(goneTag)]) == goneTag
	return Moment(binary.BigEndian.Uint64(m.Previous[:])).Time(), isWord
}

// SaysGone reports whether a mandate is that word, of our witnesses, and since the log's last mandate.
func (s *State) SaysGone(m *Mandate) bool {
	at, isWord := m.GoneAt()
	isNone := func(id cluster.OperatorID) bool { return !s.Witnesses.Has(id) }
	return isWord && m.Previous == s.gonePrevious(at) && !slices.ContainsFunc(m.Retire, isNone)
}

func (w Witness) takeGone(word *Mandate) error {
	state := w.Log.state
	if !state.SaysGone(word) || word.Verify(state.Pool, state.Guardian) != nil {
		return errors.New("our guardian has not said, since the log's last mandate, that a witness is gone")
	}
	// Our log cannot show that the word is old: it may be from an old disk, and a liar may have fed it just so far.
	if at, _ := word.GoneAt(); w.Start.challenge.Round > MomentOf(at.Add(MaxLead+goneSkew)) {
		return errors.New("our guardian has not said, since our start, that a witness is gone")
	}
	for _, id := range word.Retire {
		w.Start.gone[state.Operators[id].Member()] = true
	}
	return nil
}
