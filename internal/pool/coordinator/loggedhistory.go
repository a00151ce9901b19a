package coordinator

import (
	"context"
	"fmt"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
)

// An import takes the key's earlier history from the log. The store and the members may have lost it, or hide it.

// furthestImport returns a watermark over each that an import can have chosen so far.
func furthestImport(now chainState) duty.Watermark {
	last := now.epoch() + mostLead
	return duty.Watermark{Source: last, Target: last, Slot: now.FirstSlot(last + 1)}
}

// keepLoggedHistory has an import cover each watermark in the log that the key's owner may have chosen.
// The key then gets a later start, or the job fails: it overrules none of them.
func (j *job) keepLoggedHistory(log *poollog.State) {
	if v := log.Validators[j.ticket]; v == nil || len(v.Generations) == 0 {
		return
	}
	j.cover(log.OwnersHistory(j.ticket, j.furthest))
}

// keepDroppedHistories is keepLoggedHistory for the watermarks that a takeover has dropped, and that cannot come back.
func (d dropped) keepDroppedHistories(log *poollog.State, jobs []*job) {
	byTicket := map[manifest.Digest]*job{}
	for _, j := range jobs {
		byTicket[j.ticket] = j
	}
	for _, entry := range d.entries {
		for _, o := range entry.outcomes {
			j, v := byTicket[o.Ticket], log.Validators[o.Ticket]
			if j != nil && v != nil && len(v.Generations) > 0 && o.Generation == 0 && log.WouldCount(o.Outcome, j.furthest) {
				j.cover(o.Watermark)
			}
		}
	}
}

func (j *job) cover(history duty.Watermark) {
	j.atLeast = j.atLeast.Max(history)
	j.watermark = j.watermark.Max(history)
}

// histories returns, for each key of the log, what its owner has proved in dropped entries and the log still lacks.
// Those may never come back: a thief of the hot key can leave them no room.
func (d dropped) histories(log *poollog.State) map[manifest.Digest]duty.Watermark {
	histories := map[manifest.Digest]duty.Watermark{}
	for _, entry := range d.entries {
		for _, o := range entry.outcomes {
			v := log.Validators[o.Ticket]
			if v != nil && v.PublicKey == o.PublicKey && !log.ProvedHistory(o.Ticket).Covers(o.Watermark) && log.IsOwners(o.Outcome) {
				histories[o.Ticket] = histories[o.Ticket].Max(o.Watermark)
			}
		}
	}
	return histories
}

// checkOverDroppedHistories fails for a resharing or a stop that could start under such a history. No member would refuse.
func (p *Pool) checkOverDroppedHistories(ctx context.Context, d dropped, moves []poollog.Move) error {
	histories := d.histories(p.State())
	moves = filter(moves, func(m poollog.Move) bool {
		return !isImport(m) && histories[m.Ticket] != duty.Watermark{}
	})
	if len(moves) == 0 {
		return nil
	}
	now, err := p.now(ctx)
	if err != nil {
		return err
	}
	for _, move := range moves {
		if history := histories[move.Ticket]; !now.nextWatermark().Covers(history) {
			return fmt.Errorf("validator %v: its owner has imported a history, %+v, which a takeover has dropped. "+
				"So nothing was ordered: import the key again, or wait until the chain has passed that", move.PublicKey, history)
		}
	}
	return nil
}

// isImport is false for a standing rule's moves, which name only their keys.
func isImport(m poollog.Move) bool { return m.Generation == 0 && len(m.Members) > 0 }

// nextWatermark returns the watermark that a resharing or a stop would get now.
func (now chainState) nextWatermark() duty.Watermark {
	return duty.Watermark{Source: now.justified, Target: now.epoch() + 1, Slot: now.FirstSlot(now.epoch() + 1)}
}

// proveImport adds the owner's proof to an import's outcome, unless that would shut an earlier build out of the log.
// Once the log has a proof it must be added, since a watermark without one then passes for a thief's.
func (p *Pool) proveImport(log *poollog.State, j *job, outcome poollog.Outcome, must bool) (poollog.Outcome, error) {
	if j.secret == nil || !log.HasProofs && !p.report.AllReadProofs(log) && !must {
		return outcome, nil
	}
	return log.Prove(outcome, j.secret)
}
