package coordinator

import (
	"errors"
	"slices"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// Members that are back from backups may hold an imported key's first shares with no certificate, and no later ones.
// Only the whole key can certify those again. They then sign nothing, since the log has a later generation: see
// sharedb's comesTooLate. But they can deal that generation again.

// hasOnlyFirstShares reports whether the members say that an imported key has come to that.
func (p *Pool) hasOnlyFirstShares(v *validator) bool {
	if !v.Imported() || len(v.Generations) < 2 || v.Stopped() || v.Stopping() || p.heldCertificate(v, 0) != nil {
		return false
	}
	mayBeHeld := func(s sharing) bool {
		_, shareless := p.countHolders(s)
		return shareless <= cluster.Tolerated(len(s.members()))
	}
	for generation := newest(v); generation > 0; generation-- {
		if slices.ContainsFunc(sharingsOf(v, generation), mayBeHeld) {
			return false
		}
	}
	first := lastSharing(v, 0)
	holders, _ := p.countHolders(first)
	return holders >= first.threshold()
}

// certifyFirstAgain has a job issue that certificate. The key's current one may be nil.
// The job brings no new history: a liar may have denied its later share, and the committee may sign.
func (p *Pool) certifyFirstAgain(j *job, current *manifest.Certificate, d dropped) {
	v, log := p.validatorOf(j), p.State()
	history := log.OwnersHistory(j.ticket, j.furthest)
	if current != nil {
		history = history.Max(current.LowWatermark)
	}
	if !history.Covers(j.given) {
		j.fail(errors.New("it has been reshared, so it gets no later start; if the key still runs elsewhere, stop that at once"))
		return
	}
	j.cover(history.Max(p.importedHistory(v)))
	for _, entry := range d.entries {
		for _, o := range entry.outcomes {
			if o.Ticket == j.ticket && o.Generation == 0 && log.WouldCount(o.Outcome, j.furthest) {
				j.cover(o.Watermark)
			}
		}
	}
	j.recertifies = true
}
