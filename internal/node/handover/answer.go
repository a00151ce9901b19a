package handover

import (
	"errors"
	"slices"

	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/node/keyenv"
)

// Show serves the ShowSwitch step for the holder of a key. It answers from our own final state alone.
func (a *Agent) Show(pool manifest.Digest, caller manifest.Key, questions []keyapi.SwitchQuestion) ([]keyapi.SwitchProgress, []error) {
	log, c := a.Logs.Final(pool), a.ShareDB.Contents()
	return keyapi.InTurn(func(q keyapi.SwitchQuestion) (none keyapi.SwitchProgress, _ error) {
		if log == nil {
			return none, keyenv.ErrNoLog
		}
		v := log.Validator(q.ValidatorID)
		if v.Generation(q.Generation) == nil {
			return none, errors.New("that switch is not final here")
		}
		if held, known := c.Of(pool, v.PublicKey); known && held.Newest().Generation >= q.Generation {
			return keyapi.SwitchProgress{Certificate: held.CertificateFrom(q.Generation)}, nil
		}
		if q.Generation == 0 {
			return keyapi.SwitchProgress{Word: v.Generations[0].Word}, nil
		}
		return a.progress(c, log, v, caller, q)
	})(questions)
}

// progress is the answer for a switch whose certificate our vault lacks.
func (a *Agent) progress(
	c *sharedb.Contents, log *poolstate.State, v *poolstate.Validator, caller manifest.Key, q keyapi.SwitchQuestion,
) (p keyapi.SwitchProgress, _ error) {
	now, _, err := a.Epoch()
	if err != nil {
		return p, err
	}
	logged := &v.Generations[q.Generation]
	p = keyapi.SwitchProgress{Word: logged.Word, From: now + 1}
	sharing, share := c.ShareOf(v.PublicKey, logged.Sharing)
	if q.WantsProof && share != nil && sharing.Former.PlaceOf(caller) >= 0 {
		p.Proof = a.shares.ProveShare(sharing, share, logged.Entry(logged.Sharing), now)
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if s := a.switches[switchName{log.Pool, q.GenerationName}]; s != nil && s.logged.Word == logged.Word {
		if s.sharing != nil {
			sharing = s.sharing
		}
		if s.handovers != nil {
			p.From, p.Handovers = s.from, s.handovers
		} else if s.round.epoch == now {
			p.Handovers, p.Waits = slices.Clone(s.round.handovers), textOf(s.round.waits)
		}
	}
	if q.WantsSharing {
		p.Sharing = sharing
	}
	return p, nil
}

// Waits says why we have no certificate of the switch that ends a generation, or returns "" if none is due.
func (a *Agent) Waits(ending *manifest.Sharing) string {
	now, _, _ := a.Epoch()
	a.mu.Lock()
	defer a.mu.Unlock()
	s := a.switches[switchName{ending.Pool, keyapi.GenerationName{ValidatorID: ending.ValidatorID, Generation: ending.Generation + 1}}]
	switch {
	case s == nil || !s.isDue(now):
		return ""
	case s.round.epoch == now && s.round.waits != nil:
		return s.round.waits.Error()
	}
	return "too few of its members have handed it over"
}

// AnyDue reports whether we await the certificate of any of a pool's switches that could have one.
func (a *Agent) AnyDue(pool manifest.Digest) bool {
	now, _, _ := a.Epoch()
	a.mu.Lock()
	defer a.mu.Unlock()
	for name, s := range a.switches {
		if name.pool == pool && s.isDue(now) {
			return true
		}
	}
	return false
}

func textOf(err error) string {
	if err == nil {
		return ""
	}
	return err.Error()
}
