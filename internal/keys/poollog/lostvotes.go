package poollog

import (
	"errors"
	"maps"
	"slices"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// Most losses cannot be seen, and rule 8 bears f+1 of them. This file has rule 10, for the losses that can.
//
// A witness with no vote on its disk is blank. That is no loss in a new pool, or at a new witness. But all but f of the
// witnesses that have decided the log's last entry have voted, so a blank one among them is taken to have lost its votes.

// blankAnswerFormat is what a blank witness signs in the place of answerFormat.
var blankAnswerFormat = codec.Define[answerStatement]("blank witness answer", 1)

var errLostEntries = errors.New("our log has lost entries, so we neither vote nor answer a witness until we have them " +
	"again; if nobody has them, run `splitkey pool takeover`")

// isBlank is false once we have caught up, since that makes good whatever we have lost.
func (w Witness) isBlank() bool { return !w.Start.caughtUp && w.Log.notes.holdNoVote() }

func (n *Notes) holdNoVote() bool { return n.Ballot.Head.Entry == manifest.Digest{} || n.OnlyTaken }

// noteCaughtUp saves that a loss is made good, as our next vote would. An idle pool may ask for none in months, and we
// would count as lost again at each start.
func (w Witness) noteCaughtUp() error {
	l := w.Log
	if !w.Start.caughtUp || !l.notes.holdNoVote() || !slices.Contains(l.state.deciders, w.Self) || w.hasLostEntries() {
		return nil
	}
	notes := l.notes.clone()
	if notes.OnlyTaken = false; notes.Ballot.Head.Entry == (manifest.Digest{}) {
		notes.Ballot.Head = Head{Takeover: l.state.Takeover, Height: l.state.Height, Entry: l.state.Entry}
	}
	return l.saveNotes(notes)
}

// hasLostEntries reports whether our ballot or the vault shows that we have had a later log.
func (w Witness) hasLostEntries() bool {
	return w.Log.notes.Ballot.Head.AheadOf(w.Log.Head()) || w.Remembered.AheadOf(w.Log.Head())
}

// hasLostVotes reports whether the others count us as a witness that has lost its votes.
func (w Witness) hasLostVotes() bool {
	return w.isBlank() && slices.Contains(w.Log.state.deciders, w.Self)
}

// HasLostBeyond reports whether we may have had entries after a state that a takeover keeps, and lack them now. We then
// cannot say what that takeover drops.
func (w Witness) HasLostBeyond(kept *State) bool {
	isLost := func(had Head) bool {
		return had.AheadOf(w.Log.Head()) && had.AheadOf(Head{Takeover: kept.Takeover, Height: kept.Height})
	}
	return isLost(w.Log.notes.Ballot.Head) || isLost(w.Remembered) || w.isBlank() && slices.Contains(kept.deciders, w.Self)
}

// weighBlanks finds which of the blank witnesses have lost votes, by our log as it is now. Each answer has brought
// that as far as the answer's own.
func (w Witness) weighBlanks() {
	s, state := w.Start, w.Log.state
	s.blank[s.self] = w.isBlank()
	s.lost = maps.Clone(s.blank)
	maps.DeleteFunc(s.lost, func(m manifest.Member, blank bool) bool {
		return !blank || !slices.Contains(state.deciders, m) || s.gone[m]
	})
	if slices.Contains(state.Witnesses, s.self) && len(s.Unheard(state.Witnesses)) == 0 {
		s.caughtUp = true
		clear(s.blank)
		clear(s.lost)
	}
}
