package coordinator

import (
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
	if v := log.Validators[j.ticket]; v == nil || len(v.Generations) != 1 {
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
			if j != nil && v != nil && len(v.Generations) == 1 && o.Generation == 0 && log.WouldCount(o.Outcome, j.furthest) {
				j.cover(o.Watermark)
			}
		}
	}
}

func (j *job) cover(history duty.Watermark) {
	j.atLeast = j.atLeast.Max(history)
	j.watermark = j.watermark.Max(history)
}

// proveImport adds the owner's proof to an import's outcome, unless that would shut an earlier build out of the log.
// Once the log has a proof it must be added, since a watermark without one then passes for a thief's.
func (p *Pool) proveImport(log *poollog.State, j *job, outcome poollog.Outcome) (poollog.Outcome, error) {
	if j.secret == nil || !log.HasProofs && !p.report.AllReadProofs(log) {
		return outcome, nil
	}
	return log.Prove(outcome, j.secret)
}
