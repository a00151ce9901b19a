package coordinator

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/splitkey/splitkey/internal/keys/poollog"
)

// AppendDropped orders moves and logs sharings with no evidence, since members that hold a dropped sharing stay in doubt.
// Shares that are dealt anew would not. So neither its moves nor its sharings are evidence for the gate's third rule.
// This file tells them by the log alone, for a folder that lacks the dropped entries.

var errNoEvidence = errors.New("its move was not carried out: a takeover may have dropped other members of it")

// mayHaveComeBack returns the generations that the last takeover may have dropped, although the log has them since.
func (p *Pool) mayHaveComeBack() map[generationName]bool {
	found := map[generationName]bool{}
	takeover, chain := p.State().Takeover, p.chainBySpec()
	for _, entry := range slices.Backward(p.log.Entries()) {
		if takeover == 0 || entry.Takeover() != nil {
			break
		}
		// The hot key chooses the watermark, so that tells only where an earlier build's mandate names no sharing.
		if entry.Mandate != nil && len(entry.Mandate.Dropped) > 0 {
			for _, move := range entry.Mandate.Moves() {
				found[generationName{move.Ticket, move.Generation}] = true
			}
		}
		for _, o := range entry.Sharings {
			isNew := isTicketSince(takeover, poollog.Move{Ticket: o.Ticket})
			// A new resharing is logged in the epoch before its watermark. One that comes back as soon has no successor yet.
			if o.Generation > 0 && chain != nil {
				slot, _ := chain.SlotAt(entry.Quorum.Round.Time())
				isNew = isNew || o.Watermark.Target > chain.EpochOf(slot)
			}
			if !isNew {
				found[generationName{o.Ticket, o.Generation}] = true
			}
		}
	}
	return found
}

// refuseDoubtedDealings fails each job that would deal a move which lacks evidence, and is not risked. Its mandate may
// be from before anybody showed the reason.
// A takeover that the log lacks has ended each stop, logged or not.
// And it may have given a key to others since our sharing of it was logged, so that sharing gets no certificate,
// and its members get none that the store has.
// unfinished.go goes on from there, for when the log has overruled that takeover.
func (r *runner) refuseDoubtedDealings(jobs []*job) {
	jobs = filter(jobs, func(j *job) bool {
		v := r.validatorOf(j)
		return j.err == nil && v != nil && (r.hasMove(j) || j.stops || r.lacksCertificate(v) || r.mayLackCommit(v))
	})
	if len(jobs) == 0 {
		return
	}
	if err := r.checkNoLaterTakeover(r.ctx); err != nil {
		r.unseen = cmp.Or(r.unseen, err)
		failAll(jobs, errNoEvidence)
		return
	}
	held := r.onOtherBranch(r.anyMovesOf(jobs))
	r.refuseMoves(held, errOtherBranch(held))

	if jobs = filter(jobs, func(j *job) bool { return j.err == nil }); len(jobs) == 0 {
		return
	}
	d, err := r.readDropped(r.ctx)
	if err == nil {
		err = r.refuseRivalledChanges(d, jobs)
	}
	if err != nil {
		failAll(jobs, err)
		return
	}
	jobs = filter(jobs, func(j *job) bool { return j.err == nil && r.hasMove(j) && !j.stops })
	risked := r.riskedKeys()
	doubted := filter(r.doubted(r.ctx, d, r.anyMovesOf(jobs)), func(move poollog.Move) bool { return !risked[move.PublicKey] })
	r.refuseMoves(doubted, r.checkNothingUnseen(d, doubted))
}

// anyMovesOf is anyMoves for the validators of some jobs, as far as the log has them.
func (r *runner) anyMovesOf(jobs []*job) []poollog.Move {
	var validators []*validator
	for _, j := range jobs {
		if v := r.validatorOf(j); v != nil {
			validators = append(validators, v)
		}
	}
	return anyMoves(validators)
}

// refuseMoves fails the jobs of some moves, and keeps the reason for the command's end.
func (r *runner) refuseMoves(moves []poollog.Move, why error) {
	r.unseen = cmp.Or(r.unseen, why)
	for _, move := range moves {
		r.lastJob(move.Ticket).fail(errNoEvidence)
	}
}

// refuseReturningMoves fails each job whose move AppendDropped has ordered. The log would take no new sharing for it.
func (r *runner) refuseReturningMoves(jobs []*job) {
	for _, j := range jobs {
		if j.err == nil && r.hasMove(j) && r.validatorOf(j).Open.Dropped != nil {
			j.fail(fmt.Errorf("%w: run `splitkey pool apply --dropped` in the folder that has ordered it; "+
				"or if that is lost, withdraw the move with `splitkey pool discard`", poollog.ErrOnlyForDropped))
		}
	}
}
