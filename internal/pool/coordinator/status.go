package coordinator

import (
	"context"
	"slices"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// Summary is the state of the pool's validators, as their members report it.
type Summary struct {
	Planned    int                `json:"planned"` // how many validators have no key yet
	Validators []ValidatorSummary `json:"validators"`
}

// ValidatorSummary is the state of one validator.
type ValidatorSummary struct {
	PublicKey  tbls.PublicKey       `json:"pubkey"`
	Generation uint32               `json:"generation"`
	FromEpoch  duty.Epoch           `json:"from_epoch"`
	Members    []cluster.OperatorID `json:"members"`
	Unfinished bool                 `json:"unfinished,omitempty"` // the command that last changed it must be run again
	Found      bool                 `json:"found,omitempty"`      // the operators hold it, but it matches no plan in the registry
	Signing    int                  `json:"signing"`              // how many members hold a share and may use it from FromEpoch

	Silent               []cluster.OperatorID `json:"silent,omitempty"`
	Shareless            []cluster.OperatorID `json:"shareless,omitempty"` // members with no share; a refresh gives them one
	DoppelgangerChecking []cluster.OperatorID `json:"doppelganger_checking,omitempty"`
	DoppelgangerBlocked  []cluster.OperatorID `json:"doppelganger_blocked,omitempty"`  // members whose beacon nodes refuse liveness requests
	DoppelgangerDetected []cluster.OperatorID `json:"doppelganger_detected,omitempty"` // members that saw the key sign elsewhere, and refuse to use it
	// Unerased lists the operators that have not confirmed the erasure of their older shares. A threshold of one
	// generation's shares could still sign.
	Unerased []cluster.OperatorID `json:"unerased,omitempty"`
}

// Summary asks every member and former member what it holds, and saves who has yet to confirm an erasure.
func (p *Pool) Summary(ctx context.Context) (Summary, error) {
	status := Summary{Validators: p.updateRegistry(ctx)}
	entries := p.entries(certified)
	status.Planned = len(p.registry.Validators) - len(entries)
	for i, e := range entries {
		e.Unerased = status.Validators[i].Unerased
	}
	return status, p.save()
}

// BlockedMembers asks the members of some imported keys, and returns those that cannot run a doppelganger check which is due.
func (p *Pool) BlockedMembers(ctx context.Context, keys []WholeKey) (blocked []cluster.OperatorID) {
	byKey := p.entriesByKey()
	var entries []*entry
	for _, key := range keys {
		if e := byKey[key.Secret.PublicKey()]; e != nil {
			entries = append(entries, e)
		}
	}
	conns := p.newConnections(ctx)
	defer conns.closeAll()
	for _, s := range conns.survey(entries) {
		blocked = cluster.Union(blocked, s.DoppelgangerBlocked)
	}
	return blocked
}

// survey asks the members what they hold of these validators. If a member shows a newer certificate, the entry is
// updated and the survey is repeated, so that the newer members are asked too.
func (conns *connections) survey(entries []*entry) []ValidatorSummary {
	for {
		summaries, behind := conns.surveyOnce(entries), false
		for i, e := range entries {
			behind = behind || summaries[i].Generation != e.Certificate.Generation
		}
		if !behind {
			return summaries
		}
	}
}

// restoreFrom takes from a member's answer what the registry has lost: a later certificate, or a pending reshare. Both
// must carry the guardian's signature.
func (e *entry) restoreFrom(h keyapi.Holding) {
	if c := h.Newer; c != nil && c.Succeeds(e.Certificate) {
		e.restoreCertificate(c)
	}
	if h.PendingReshare != nil && h.PendingReshare.Sharing.Follows(e.Certificate) && e.PendingReshare == nil && h.PendingReshare.Verify() == nil {
		e.PendingReshare = h.PendingReshare
	}
}

func (conns *connections) surveyOnce(entries []*entry) []ValidatorSummary {
	summaries, at := make([]ValidatorSummary, len(entries)), 0
	askAll(conns, keyapi.Survey, entries, func(e *entry, ask asker[keyapi.Inquiry, keyapi.Holding]) {
		c, s := e.Certificate, &summaries[at]
		at++
		*s = ValidatorSummary{
			PublicKey: c.PublicKey, Generation: c.Generation, FromEpoch: c.LowWatermark.Target, Members: c.Members.IDs(),
			Found: e.Found, Unfinished: !e.settled() || e.lacksDeposit(),
		}
		// An operator that has confirmed its erasure is asked again, since it may have come back from a backup.
		for _, id := range cluster.Union(s.Members, c.Former.IDs(), e.Unerased) {
			ask(id, keyapi.Inquiry{PublicKey: c.PublicKey, Generations: c.Generation + 1}, func(h keyapi.Holding, err error) {
				e.restoreFrom(h)
				older := func(generation uint32) bool { return generation < c.Generation }
				if err != nil && slices.Contains(e.Unerased, id) || slices.ContainsFunc(h.Generations, older) || slices.ContainsFunc(h.Pending, older) {
					s.Unerased = append(s.Unerased, id)
				}
				if slices.Contains(s.Members, id) {
					s.note(id, h, err)
				}
			})
		}
	})
	return summaries
}

func (s *ValidatorSummary) note(member cluster.OperatorID, h keyapi.Holding, err error) {
	switch {
	case err != nil:
		s.Silent = append(s.Silent, member)
	case !slices.Contains(h.Generations, s.Generation) && !slices.Contains(h.Pending, s.Generation):
		s.Shareless = append(s.Shareless, member)
	case h.DoppelgangerDetected:
		s.DoppelgangerDetected = append(s.DoppelgangerDetected, member)
	case h.DoppelgangerBlocked:
		s.DoppelgangerBlocked = append(s.DoppelgangerBlocked, member)
	case h.DoppelgangerChecking:
		s.DoppelgangerChecking = append(s.DoppelgangerChecking, member)
	default:
		s.Signing++
	}
}

// sharesLost reports whether generation 0 of a key can no longer sign, because more than f members say that they have no share.
func sharesLost(c *manifest.Certificate, s ValidatorSummary) bool {
	return c.Generation == 0 && len(s.Shareless) > c.Members.F()
}
