package logwriter

import (
	"context"
	"slices"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/poollog"
)

// A witness that cannot catch up, since some others run v0.1.0, prepares an entry once those have: see poollog.Precedent.

// canVoteInTurn reports whether 2f+1 witnesses can vote, if those that have yet to catch up go after the others.
func (w *Writer) canVoteInTurn() bool {
	witnesses := w.Log.State().Witnesses
	var first, waiting []cluster.OperatorID
	for _, id := range witnesses.IDs() {
		switch l := w.linkTo(id); {
		case l.err != nil || l.standing == nil || l.standing.Head.Entry != w.Log.State().Entry:
		case l.isCatchingUp():
			waiting = append(waiting, id)
		default:
			first = append(first, id)
		}
	}
	voters, lost := len(first), w.lostWitnesses()
	for _, id := range waiting {
		lacking := slices.DeleteFunc(slices.Clone(w.linkTo(id).standing.Unheard), func(other cluster.OperatorID) bool {
			// The answer of one that has lost its votes counts, unless there is a second.
			return slices.Contains(first, other) || len(lost) == 1 && lost[0] == other
		})
		if len(witnesses)-1-len(lacking) >= witnesses.Threshold() {
			voters++
		}
	}
	return voters >= witnesses.Threshold()
}

// collectPrepares asks all witnesses. If too few prepare, it shows their prepares to those that have yet to catch up.
func (w *Writer) collectPrepares(ctx context.Context, proposal poollog.Proposal, b ballot) (poollog.Quorum, error) {
	votes, failures := askVotes(ctx, w, b.witnesses.IDs(), b.witnesses.Threshold(), keyapi.PrepareEntry, proposal, b)
	waiting := slices.DeleteFunc(b.witnesses.IDs(), func(id cluster.OperatorID) bool {
		return failures[id] == nil || !w.linkTo(id).isCatchingUp()
	})
	if lacking := b.witnesses.Threshold() - len(votes); lacking > 0 && len(votes) > 0 && len(waiting) >= lacking {
		precedent := poollog.Precedent{Proposal: proposal, Prepares: votes}
		more, refusals := askVotes(ctx, w, waiting, lacking, keyapi.PrepareAfter, precedent, b)
		votes = slices.Concat(votes, more)
		for _, id := range waiting {
			failures[id] = refusals[id]
		}
	}
	return w.quorumOf(b, votes, failures)
}
