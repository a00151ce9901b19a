package coordinator

import (
	"context"
	"errors"
	"slices"

	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
)

// Members end no doppelganger check for first shares from before a takeover, and an import deals new ones. But the log
// takes no such dealing once the key has a later generation, whose shares may be lost. Then the owner's word stands for it.

// planWordsSinceTakeover marks the jobs that need that word. They pass the gate that their dealings would have had to.
func (p *Pool) planWordsSinceTakeover(ctx context.Context, jobs []*job) error {
	var moves []poollog.Move
	for _, j := range jobs {
		v := p.validatorOf(j)
		if j.err != nil || v == nil || len(v.Generations) < 2 || !j.renews && !j.recertifies || p.hasMovedOn(v) {
			continue // a later generation's certificate ends the check too
		}
		sharing := lastSharing(v, 0).Digest
		if j.renews {
			sharing = p.current(v).Digest()
		}
		if p.predatesTakeover(v, sharing) {
			j.wordUnder = p.State().Takeover
			moves = append(moves, poollog.Move{Ticket: v.Ticket, PublicKey: v.PublicKey, Members: v.Generations[0].Members})
		}
	}
	return p.checkMayOrder(ctx, []poollog.Order{{Import: &poollog.Import{Moves: moves}}})
}

// sayWordsSinceTakeover gives the word on each new certificate, and fails its job unless a threshold of members take it.
func (p *Pool) sayWordsSinceTakeover(ctx context.Context, jobs []*job) {
	if jobs = filter(jobs, func(j *job) bool { return j.wordUnder != 0 && j.err == nil }); len(jobs) == 0 {
		return
	}
	conns := p.connectToAnswering(ctx)
	defer conns.closeAll()
	askAll(conns, keyapi.LastWord, jobs, func(j *job, ask asker[poollog.LastWord, keyapi.None]) {
		if p.State().Takeover != j.wordUnder {
			j.fail(errOldShares)
			return
		}
		word, err := p.State().NewWordSinceTakeover(j.certificate, j.secret)
		if err != nil {
			j.fail(err)
			return
		}
		lacking := j.certificate.Members.Threshold()
		j.fail(errors.New("too few of its members have taken the owner's word, without which they end no doppelganger " +
			"check after a takeover: see that they run this release, and import the key again"))
		for _, m := range j.certificate.Members {
			ask(m.ID, word, func(_ keyapi.None, err error) {
				if err != nil {
					j.blame(m.ID, err)
				} else if lacking--; lacking == 0 {
					j.err = nil
				}
			})
		}
	})
}

// haveWordSinceTakeover reports whether over f members say that no takeover holds up their check of an import.
func (p *Pool) haveWordSinceTakeover(v *validator, c *manifest.Certificate) bool {
	free := 0
	for _, h := range p.holdings[v.Ticket] {
		if h.DoppelgangerChecking && slices.Contains(h.Shares, c.Digest()) && !slices.Contains(h.OldImports, c.Digest()) {
			free++
		}
	}
	return len(v.Generations) > 1 && free > c.Members.F()
}
