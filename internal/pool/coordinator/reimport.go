package coordinator

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
)

// This file says where a key stands that was imported more than once, or whose import has failed.

// importedHistory returns a watermark over those of all the key's imports of which we have seen a certificate.
func (p *Pool) importedHistory(v *validator) (history duty.Watermark) {
	for _, s := range sharingsOf(v, 0) {
		if c := p.certificateOf(s); c != nil {
			history = history.Max(c.LowWatermark).Max(p.shownImports[s.Digest])
		}
	}
	return history
}

// claimsOtherImport reports whether a member names an import of a certificate's sharing that none which we have seen
// covers. Two copies of the pool can each certify a watermark that does not cover the other's.
func (p *Pool) claimsOtherImport(v *validator, c *manifest.Certificate) bool {
	digest := c.Digest()
	seen := c.LowWatermark.Max(p.shownImports[digest])
	for _, h := range p.holdings[v.Ticket] {
		if h.Import.Sharing == digest && !seen.Covers(h.Import.LowWatermark) {
			return true
		}
	}
	return false
}

// sayLastWords has the owner overrule the fuller imports in the log, for each key that may sign already and so gets no
// later start. A member whose check is still open would otherwise never take its fellows' verdicts.
func (p *Pool) sayLastWords(ctx context.Context, jobs []*job) {
	if jobs = filter(jobs, p.needsLastWord); len(jobs) == 0 {
		return
	}
	p.writer.Spread(ctx)
	conns := p.connectToAnswering(ctx)
	defer conns.closeAll()
	askAll(conns, keyapi.LastWord, jobs, func(j *job, ask asker[poollog.LastWord, keyapi.None]) {
		v := p.validatorOf(j)
		c := p.certificateOf(lastSharing(v, 0))
		word, err := p.State().NewLastWord(c, j.secret)
		if err != nil {
			j.fail(err)
			return
		}
		j.stands = true
		for _, id := range p.summariseValidator(v, c).underCheck() {
			ask(id, word, func(_ keyapi.None, err error) {
				if err != nil {
					j.fail(fmt.Errorf("operator %d still waits for a fuller import, so import the key again: %w", id, err))
				}
			})
		}
	})
}

func (p *Pool) needsLastWord(j *job) bool {
	v := p.validatorOf(j)
	if v == nil || !restsOnFirstShares(v) {
		return false
	}
	c := p.certificateOf(lastSharing(v, 0))
	if c == nil || !p.State().HasFullerImport(v.Ticket, c.ImportName()) ||
		!c.LowWatermark.Covers(j.atLeast.Max(p.importedHistory(v))) {
		return false
	}
	summary := p.summariseValidator(v, c)
	// Silent members may all be waiting for a fuller import, so an honest one must say that its check has ended.
	someHaveEnded := summary.maySign()-len(summary.Silent) > c.Members.F()
	return len(summary.underCheck()) > 0 && someHaveEnded && summary.maySign() >= c.Members.Threshold()
}

// underCheck returns the members that say that they have not ended their doppelganger check.
func (s ValidatorSummary) underCheck() []cluster.OperatorID {
	return slices.Concat(s.DoppelgangerChecking, s.DoppelgangerDetected, s.DoppelgangerBlocked)
}

// maySign counts the members that are not known to wait for their doppelganger check, or to lack their share.
func (s ValidatorSummary) maySign() int {
	return s.Signing + len(s.Silent) + len(s.Fenced) + len(s.Stopping)
}

// awaitsLaterImport reports whether a key cannot sign because the log has a fuller import than its certificate's.
// Members end no doppelganger check then. That import was interrupted, or a thief of the hot key has logged it.
// Or the certificate is the fuller import, and the members refuse it for a rival's. Or a takeover may have dropped one.
func (p *Pool) awaitsLaterImport(v *validator) bool {
	// A later generation with no certificate ends no check. Its shares may be lost, and these have to deal them again.
	c := p.current(v)
	if !v.Imported() || v.Stopped() || c == nil || c.Generation > 0 {
		return false
	}
	mayBeFollowed := p.State().HasFullerImport(v.Ticket, c.ImportName()) ||
		p.predatesTakeover(v, c.Digest()) && !p.haveWordSinceTakeover(v, c)
	if !mayBeFollowed && c.LowWatermark.Covers(p.shownImports[c.Digest()]) {
		return false
	}
	waiting, cleared := 0, 0
	for _, h := range p.holdings[v.Ticket] {
		if h.DoppelgangerChecking || h.DoppelgangerDetected {
			waiting++
		} else if holds(h, c.Digest()) {
			cleared++
		}
	}
	return waiting > 0 && cleared < c.Members.Threshold()
}

// predatesTakeover reports whether an imported sharing was dealt before the last takeover. Its members then end no
// doppelganger check, whatever watermark it gets. If only f of them think so, they take the verdicts of the rest.
func (p *Pool) predatesTakeover(v *validator, sharing manifest.Digest) bool {
	waiting := 0
	for _, h := range p.holdings[v.Ticket] {
		if slices.Contains(h.OldImports, sharing) {
			waiting++
		}
	}
	return p.State().HasTakeoverAfter(v.Ticket, sharing) || p.droppedImports[sharing] ||
		waiting > cluster.Tolerated(len(v.Generations[0].Members))
}

// renewsByDealing reports whether a job would begin a check for such a sharing, and so needs a new one.
func (p *Pool) renewsByDealing(j *job, v *validator) bool {
	j.signedFrom = nil
	if !restsOnFirstShares(v) {
		return false
	}
	c := p.current(v)
	if c == nil {
		return p.predatesTakeover(v, lastSharing(v, 0).Digest)
	}
	if !p.predatesTakeover(v, c.Digest()) {
		return false
	}
	trial := *j
	trial.watermark = j.watermark.Max(c.LowWatermark).Max(p.importedHistory(v))
	p.considerRenewal(&trial)
	if trial.renews && !c.LowWatermark.Covers(j.atLeast) && p.summariseValidator(v, c).maySign() > c.Members.F() {
		j.signedFrom = &c.LowWatermark
	}
	return trial.renews
}

var errOldShares = errors.New("a takeover has come since its shares were dealt, so its members end no " +
	"doppelganger check: import the key again")

// awaitsLaterSharing reports whether that import has a sharing of its own. Only a new dealing comes after it in the log.
func (p *Pool) awaitsLaterSharing(v *validator) bool {
	return restsOnFirstShares(v) && p.awaitsLaterImport(v) && p.current(v).Digest() != lastSharing(v, 0).Digest
}

// cameTooLate fails if over f members had cleared an earlier import, with less history than the job has. They have
// taken the new one and stopped. But the committee may have signed, which the owner must hear.
func (j *job) cameTooLate(answers []keyapi.Committed) error {
	var late []*duty.Watermark
	for _, a := range answers {
		if a.Cleared != nil && !a.Cleared.Covers(j.atLeast) {
			late = append(late, a.Cleared)
		} else if a.ClearedOther != nil && !a.ClearedOther.Covers(j.given) { // atLeast has the dealing's own watermark by now
			late = append(late, a.ClearedOther)
		}
	}
	const stopped = "those that answered have now stopped, but what they have signed was not held against this history"
	switch {
	case len(late) > j.certificate.Members.F():
		return fmt.Errorf(`its members said "we sign with it from epoch %d already"; %s`, late[0].Target, stopped)
	case j.signedFrom != nil:
		return fmt.Errorf("its members may have signed with it from epoch %d on; %s", j.signedFrom.Target, stopped)
	}
	return nil
}

// MaySign counts the keys whose committees may sign although their import has failed.
type MaySign struct {
	Keys int
	From duty.Epoch // the earliest epoch of any
}

// note counts a key if the log has an import of it. Members need only the certificate, which they pass on to each other
// and which `pool resume` sends. Another command may have made one that we lack, so its absence here proves nothing.
func (m *MaySign) note(log *poollog.State, ticket manifest.Digest) {
	imports := log.Imports(ticket)
	if len(imports) == 0 || log.Validators[ticket].HasLeft() {
		return
	}
	if m.Keys == 0 {
		m.From = imports[0].LowWatermark.Target
	}
	m.Keys++
	for _, logged := range imports {
		m.From = min(m.From, logged.LowWatermark.Target)
	}
}

func (m MaySign) String() string {
	return fmt.Sprintf("DO NOT RUN THESE KEYS ELSEWHERE: operators have shares of %d of them, and may sign "+
		"from epoch %d on, although the command has failed. Finish the import; or take a key back with "+
		"`splitkey pool stop`, which says when another client may start.", m.Keys, m.From)
}
