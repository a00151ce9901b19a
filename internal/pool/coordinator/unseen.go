package coordinator

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
)

// This file is the gate's third rule, and model/pool/unseen.pml is its model. While dropped entries may be unseen, any
// key may have members that we do not know. So a move needs evidence that its key has none:
//
//   - the key has got its ticket since the last takeover;
//   - or the log has its members only since then, and 2f+1 of them bear that out. A sharing that has come back looks
//     just as new to a pool that has lost the dropped entries;
//   - or 2f+1 of its members say that they are cleared, and have not handed it over. 2f+1 hand over for a certificate,
//     so an honest member would be among both.
//
// The last does not serve an import, since the dropped entries may have more of its history than any member has seen.
// And nothing can show that a key was never imported. Where evidence lacks, only Pool.Risked lets a key pass.
// An open move is no evidence, so it is asked for again before the dealing: see reopened.go.

// UnseenError says that some keys may have other members, by entries that a takeover has dropped.
type UnseenError struct {
	Keys    []tbls.PublicKey
	unheard string // empty if a replaced guardian's dropped entry is the only reason
	imports bool
	history bool                 // some are to be imported again
	dealtTo []cluster.OperatorID // set if the reason is no takeover, but a note: see dealtimports.go

	otherBranch bool // see unknownbranches.go
	unfinished  bool // see unfinished.go
}

func (e *UnseenError) Error() string {
	keys := fmt.Sprint("validator ", e.Keys[0])
	if len(e.Keys) > 1 {
		keys += fmt.Sprintf(" and %d more", len(e.Keys)-1)
	}
	if e.otherBranch {
		return fmt.Sprintf("an operator has followed a takeover by an earlier guardian that this log lacks, and has other "+
			"members for %s. So nothing was ordered: A KEY THAT GETS TWO COMMITTEES GETS SLASHED. %s",
			keys, aboutFormerGuardiansBranch)
	}
	if e.unfinished {
		return fmt.Sprintf("the log has an unfinished change of %s, which may have gone to other members after an earlier "+
			"takeover. Its members cannot rule that out, so it was not finished: A KEY THAT GETS TWO COMMITTEES GETS "+
			"SLASHED. Bring back the witnesses of each takeover, and see what `splitkey pool status` lists as dropped; "+
			"or, but for an import, have each member that waits, and whose folder was never restored, run `splitkey vouch`", keys)
	}
	if e.dealtTo != nil {
		return fmt.Sprintf("the log lacks an earlier import of %s. It was dealt to the operators %v, of which too few "+
			"answer and hold no such key, so nothing was ordered: A KEY THAT IS IMPORTED TWICE GETS SLASHED. "+
			"Bring them back (one that the pool has retired needs `splitkey pool add`), or a log that has the import", keys, e.dealtTo)
	}
	why := fmt.Sprintf("%s were witnesses before a takeover, and do not say what it has dropped", e.unheard)
	remedy := "Bring them back (one that the pool does not list needs `splitkey pool add`)"
	if e.unheard == "" {
		why = "a takeover has dropped a move that an earlier guardian had ordered"
		remedy = "Run `splitkey pool apply --dropped`, which says whether that can come back"
	}
	if e.history {
		return fmt.Sprintf("%s. That may include a fuller history of %s, or other members, so nothing was ordered: "+
			"A KEY THAT SIGNS UNDER ITS HISTORY GETS SLASHED. %s. To do without them, this command must have all "+
			"of the history that any import was given, also one that failed", why, keys, remedy)
	}
	if e.imports {
		return fmt.Sprintf("%s. That may include an import of %s, so nothing was ordered: "+
			"A KEY THAT IS IMPORTED TWICE GETS SLASHED. %s", why, keys, remedy)
	}
	return fmt.Sprintf("%s, and too few members of %s can rule out that they have handed it over. So nothing was "+
		"ordered: A KEY THAT IS HANDED OVER TWICE GETS SLASHED. %s; or have the members run this release, and each "+
		"that waits, and whose folder was never restored, run `splitkey vouch`", why, keys, remedy)
}

// movesOfRule returns a move for each key that a standing rule would let the hot key reshare.
func (p *Pool) movesOfRule(rule *poollog.StandingRule) []poollog.Move {
	if rule == nil || len(rule.Spares) == 0 {
		return nil
	}
	return anyMoves(filter(p.validators(), func(v *validator) bool { return v.Newest() != nil }))
}

// anyMoves returns moves that name only their keys.
func anyMoves(validators []*validator) (moves []poollog.Move) {
	for _, v := range validators {
		moves = append(moves, poollog.Move{Ticket: v.Ticket, PublicKey: v.PublicKey})
	}
	return moves
}

func (p *Pool) riskedKeys() map[tbls.PublicKey]bool {
	risked := map[tbls.PublicKey]bool{}
	for _, key := range p.Risked {
		risked[key] = true
	}
	delete(risked, tbls.PublicKey{}) // nobody can answer for a key that is yet to be made
	return risked
}

// checkNothingUnseen fails if some moves lack evidence, and are not risked.
func (p *Pool) checkNothingUnseen(d dropped, doubted []poollog.Move) error {
	risked := p.riskedKeys()
	refusal := &UnseenError{unheard: p.unheardNames(d)}
	var taken []tbls.PublicKey
	for _, move := range doubted {
		if move.PublicKey == (tbls.PublicKey{}) {
			return fmt.Errorf("%s were witnesses before a takeover, and do not say what it has dropped. "+
				"The plan is from before that, and its keys may be made and funded already, so nothing was ordered. "+
				"Bring them back; or run `splitkey pool discard`, and plan anew what you still lack", p.unheardNames(d))
		}
		if risked[move.PublicKey] {
			taken = append(taken, move.PublicKey)
		} else {
			v := p.State().Validators[move.Ticket]
			refusal.imports = refusal.imports || v == nil || v.Newest() == nil
			refusal.history = refusal.history || importsAgain(v, move)
			refusal.Keys = append(refusal.Keys, move.PublicKey)
		}
	}
	if len(refusal.Keys) == 0 {
		p.tookRisk = append(p.tookRisk, taken...)
		return nil
	}
	return refusal
}

// importsAgain reports whether a move deals the first shares of a key that has had some, or finds such a move open.
func importsAgain(v *validator, move poollog.Move) bool {
	if v == nil || v.Newest() == nil || !v.Imported() {
		return false
	}
	return isImport(move) || v.Open != nil && v.Open.Generation == 0 && v.Open.Dropped == nil
}

// doubted returns those of some moves that lack evidence.
func (p *Pool) doubted(ctx context.Context, d dropped, moves []poollog.Move) []poollog.Move {
	state := p.State()
	wasDropped, outlived := d.generations()
	maps.Copy(wasDropped, p.mayHaveComeBack())
	looksNew := map[manifest.Digest]bool{}
	moves = filter(moves, func(move poollog.Move) bool {
		v := state.Validators[move.Ticket]
		switch {
		case v == nil || v.Newest() == nil:
			return len(d.unheard) > 0 && !isTicketSince(state.Takeover, move)
		case v.Stopped():
			return false
		}
		// A generation that was dropped is from before, although the log has it only since it has come back.
		isFromBefore := v.Newest().Takeover != state.Takeover || wasDropped[generationName{v.Ticket, newest(v)}]
		looksNew[v.Ticket] = !isFromBefore
		return len(d.unheard) > 0 || isFromBefore && outlived[generationName{v.Ticket, newest(v) + 1}]
	})
	kept := p.keptByTheirMembers(ctx, d, moves, looksNew)
	return filter(moves, func(move poollog.Move) bool { return !kept[move.Ticket] })
}

// keptByTheirMembers asks the members afresh, and counts only those that have followed the last takeover. The others
// could yet hand over by a dropped entry.
func (p *Pool) keptByTheirMembers(
	ctx context.Context, d dropped, moves []poollog.Move, looksNew map[manifest.Digest]bool,
) map[manifest.Digest]bool {
	conns := p.connectToAnswering(ctx)
	defer conns.closeAll()
	lacking := map[manifest.Digest]*int{} // each move has its own count, since askAll hears them in parallel
	askAll(conns, keyapi.Survey, moves, func(move poollog.Move, ask asker[tbls.PublicKey, keyapi.Holding]) {
		v := p.State().Validators[move.Ticket]
		if v == nil || v.Newest() == nil {
			return
		}
		isNewest := func(sharing manifest.Digest) bool { return v.Newest().Sharing(sharing) != nil }
		needed := lastSharing(v, newest(v)).threshold()
		lacking[v.Ticket] = &needed
		mayLackHistory := len(d.unheard) > 0 && importsAgain(v, move)
		if mayLackHistory && newest(v) > 0 {
			return // a later generation may look new, but the move is for the first: see sincetakeover.go
		}
		for _, id := range v.Newest().Members {
			_, follows := d.told[id]
			ask(id, v.PublicKey, func(h keyapi.Holding, err error) {
				isNew := looksNew[v.Ticket] && !slices.ContainsFunc(h.Doubtful, isNewest)
				if err == nil && follows && (isNew || !mayLackHistory && h.Kept != nil && isNewest(*h.Kept)) {
					needed--
				}
			})
		}
	})
	kept := map[manifest.Digest]bool{}
	for ticket, needed := range lacking {
		kept[ticket] = *needed <= 0
	}
	return kept
}

// generations returns those of which takeovers have dropped a sharing, and those among them whose entry is outlived.
func (d dropped) generations() (all, outlived map[generationName]bool) {
	all, outlived = map[generationName]bool{}, map[generationName]bool{}
	for _, entry := range d.entries {
		for _, o := range entry.Sharings {
			name := generationName{o.Ticket, o.Generation}
			all[name] = true
			outlived[name] = outlived[name] || entry.outlived
		}
	}
	return all, outlived
}

// takeoverAt is where a new key's ticket has the number of the last takeover, if the log has had one.
const takeoverAt = len(manifest.Digest{}) - 8

// newTicket returns a ticket that no entry from before the last takeover can have.
func newTicket(takeover poollog.Moment) manifest.Digest {
	ticket := randomDigest()
	if takeover != 0 {
		binary.BigEndian.PutUint64(ticket[takeoverAt:], uint64(takeover))
	}
	return ticket
}

func isTicketSince(takeover poollog.Moment, move poollog.Move) bool {
	return move.PublicKey == tbls.PublicKey{} && binary.BigEndian.Uint64(move.Ticket[takeoverAt:]) == uint64(takeover)
}

// withoutDoubted splits off a failed job for each validator that the standing rule must not move.
func (p *Pool) withoutDoubted(ctx context.Context, seats []*validator) (_ []*validator, refused []*job, _ error) {
	d, err := p.readDropped(ctx)
	if err != nil {
		return nil, nil, err
	}
	refuse := func(move poollog.Move, refusal error) {
		seats = slices.DeleteFunc(seats, func(v *validator) bool { return v.Ticket == move.Ticket })
		refused = append(refused, &job{ticket: move.Ticket, err: refusal})
	}
	for _, move := range p.onOtherBranch(anyMoves(seats)) {
		refuse(move, errOtherBranch([]poollog.Move{move}))
	}
	for _, move := range p.doubted(ctx, d, anyMoves(seats)) {
		refuse(move, &UnseenError{Keys: []tbls.PublicKey{move.PublicKey}, unheard: p.unheardNames(d)})
	}
	return seats, refused, nil
}

// leaveOutDoubtedLocks takes the outcomes that lack evidence out of the locks, and says why. Unseen entries may have
// been decided in a lock's place, and have given its keys to other members.
func (p *Pool) leaveOutDoubtedLocks(ctx context.Context, d dropped) (refusal error) {
	for i, entry := range d.entries {
		if !entry.IsLock || len(d.unheard) == 0 {
			continue
		}
		var moves []poollog.Move
		for _, o := range filter(entry.outcomes, func(o droppedOutcome) bool { return o.needsMandate(p.State()) || o.isOpen(p.State()) }) {
			moves = append(moves, poollog.Move{Ticket: o.Ticket, PublicKey: o.PublicKey})
		}
		err := p.checkNothingUnseen(d, p.doubted(ctx, d, moves))
		if unseen, is := errors.AsType[*UnseenError](err); is {
			refusal = fmt.Errorf("%w: entry %d may never have been decided: %w", ErrStillDropped, entry.Height, err)
			d.entries[i].outcomes = filter(entry.outcomes, func(o droppedOutcome) bool {
				return !slices.Contains(unseen.Keys, o.PublicKey)
			})
		}
	}
	return refusal
}

// endRuleFirst withdraws a standing rule before dropped sharings come back. It was set with no evidence for those.
func (d dropped) endRuleFirst(state *poollog.State) []poollog.Order {
	if members, _ := d.needs(state); state.Rule == nil || len(d.unheard) == 0 || len(members) == 0 {
		return nil
	}
	return []poollog.Order{{Rule: &poollog.StandingRule{}}}
}

// checkSignedBefore holds a file's mandates to the third rule, if they may be from before the last takeover. Only that
// of an earlier build leaves such a file good, and only until the next mandate.
func (p *Pool) checkSignedBefore(ctx context.Context, mandates []poollog.Mandate) error {
	logged := filter(p.log.Entries(), func(entry poollog.Decided) bool { return entry.Mandate != nil })
	if len(logged) == 0 || logged[len(logged)-1].Mandate.Previous != (manifest.Digest{}) {
		return nil
	}
	var moves []poollog.Move
	for _, mandate := range mandates {
		moves = slices.Concat(moves, mandate.Moves(), p.movesOfRule(mandate.Rule))
	}
	if len(moves) == 0 {
		return nil
	}
	d, err := p.readDropped(ctx)
	if err != nil {
		return err
	}
	return p.checkNothingUnseen(d, p.doubted(ctx, d, moves))
}
