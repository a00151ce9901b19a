package poollog

import (
	"errors"
	"maps"
	"slices"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// A witness of v0.1.0 answers no challenge. But its prepare in a round after our start says all that an answer would,
// for that one entry: it has left the rounds in which we can have voted, its log ends where ours does, and neither its
// lock nor its notices are against the entry. So does its standing from that round on, with its lock and its notices.
// This file has that part of rule 8. It asks nobody for its release.

// Precedent is a Proposal for a witness that has yet to catch up, with the prepares that others have given for it.
type Precedent struct {
	Proposal Proposal `codec:"1,proposal"`
	Prepares []Vote   `codec:"2,prepares"`
}

// PrepareAfter is Prepare, in which each other witness's prepare stands for its answer. We are no more caught up for it.
func (w Witness) PrepareAfter(p Precedent) (Vote, error) {
	witnesses, digest := w.Log.state.Witnesses, p.Proposal.Entry.Digest()
	if len(p.Prepares) > len(witnesses) {
		return Vote{}, errors.New("there are more prepares than witnesses")
	}
	w.preceded = map[manifest.Member]bool{}
	for _, vote := range p.Prepares {
		if !vote.Holds(witnesses, Prepare, p.Proposal.Round, digest) {
			return Vote{}, errors.New("a prepare is no witness's for this entry and round")
		}
		w.preceded[witnesses[witnesses.Place(vote.Witness)]] = true
	}
	w.weighBlanks() // with no answer so far, we have not weighed our own loss
	return w.Prepare(p.Proposal)
}

// PrepareBeside is Prepare, in which another witness's standing stands for its answer once it has come to the
// proposal's round. A standing is not signed, so we must have called for it ourselves. We are no more caught up for it.
func (w Witness) PrepareBeside(p Proposal, standings map[cluster.OperatorID]Standing) (Vote, error) {
	if len(standings) == 0 {
		return w.Prepare(p)
	}
	w.preceded = map[manifest.Member]bool{}
	for _, other := range w.Log.state.Witnesses {
		theirs, isShown := standings[other.ID]
		if isShown && w.Log.standsForAnswer(&theirs, p.Round) && (theirs.Lock == nil || w.takeLock(theirs.Lock) == nil) {
			w.preceded[other] = true
		}
	}
	w.weighBlanks()
	return w.Prepare(p)
}

// standsForAnswer reports whether a witness that could vote has left the earlier rounds of this place, and holds no
// notice that we lack. The list of a standing's notices is cut at maxListed.
func (l *Log) standsForAnswer(theirs *Standing, round Moment) bool {
	ours := l.NoticeDigests()
	isLacking := func(notice manifest.Digest) bool { return !slices.Contains(ours, notice) }
	return theirs.Head == l.Head() && theirs.Round >= round && theirs.Challenge == nil && !theirs.Lost &&
		len(theirs.Notices) < maxListed && !slices.ContainsFunc(theirs.Notices, isLacking)
}

// mayVoteEarly reports whether a witness that has not caught up may give this vote. It commits what it has prepared.
func (w Witness) mayVoteEarly(phase Phase, b ballot) bool {
	if phase == Commit {
		stored := w.Log.notes.Ballot
		return stored.Round == b.Round && stored.Prepared == b.Prepared
	}
	heard := *w.Start
	heard.answered = maps.Clone(heard.answered)
	maps.Copy(heard.answered, w.preceded)
	return len(heard.Unheard(w.Log.state.Witnesses)) == 0
}
