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

// Summary is how the pool's validators stand, by their members' word.
type Summary struct {
	Planned    int                `json:"planned"` // and not made yet
	Validators []ValidatorSummary `json:"validators"`
}

// ValidatorSummary is how one validator stands.
type ValidatorSummary struct {
	PublicKey  tbls.PublicKey       `json:"pubkey"`
	Generation uint32               `json:"generation"`
	FromEpoch  duty.Epoch           `json:"from_epoch"`
	Members    []cluster.OperatorID `json:"members"`
	Unfinished bool                 `json:"unfinished,omitempty"` // the command that last changed it must be run again
	Found      bool                 `json:"found,omitempty"`      // at the operators: the book had not planned it so
	Signing    int                  `json:"signing"`              // members that hold a share, and may use it from that epoch

	Silent               []cluster.OperatorID `json:"silent,omitempty"`
	Shareless            []cluster.OperatorID `json:"shareless,omitempty"` // a refresh gives them one
	DoppelgangerChecking []cluster.OperatorID `json:"watching,omitempty"`
	DoppelgangerBlocked  []cluster.OperatorID `json:"doppelganger_blocked,omitempty"` // their beacon nodes refuse liveness requests
	DoppelgangerDetected []cluster.OperatorID `json:"seen_live,omitempty"`            // they saw the key sign elsewhere, and refuse it
	// Unerased have not confirmed that their older shares are gone. A threshold of one generation's could still sign.
	Unerased []cluster.OperatorID `json:"unerased,omitempty"`
}

// Summary asks every member and former member, and notes who has confirmed an erasure.
func (p *Pool) Summary(ctx context.Context) (Summary, error) {
	status := Summary{Validators: p.catchUp(ctx)}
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
	t := p.newTalk(ctx)
	defer t.end()
	for _, s := range t.survey(entries) {
		blocked = cluster.Union(blocked, s.DoppelgangerBlocked)
	}
	return blocked
}

// survey asks about validators. If the book is a backup, that brings it up to date.
func (t *talk) survey(entries []*entry) []ValidatorSummary {
	for {
		summaries, behind := t.surveyOnce(entries), false
		for i, e := range entries {
			behind = behind || summaries[i].Generation != e.Certificate.Generation
		}
		if !behind {
			return summaries
		}
	}
}

// recall takes from a member what our guardian has signed, and the book lacks.
func (e *entry) recall(h keyapi.Holding) {
	if c := h.Newer; c != nil && c.Succeeds(e.Certificate) {
		e.regain(c)
	}
	if h.PendingReshare != nil && h.PendingReshare.Sharing.Follows(e.Certificate) && e.PendingReshare == nil && h.PendingReshare.Verify() == nil {
		e.PendingReshare = h.PendingReshare
	}
}

func (t *talk) surveyOnce(entries []*entry) []ValidatorSummary {
	summaries, at := make([]ValidatorSummary, len(entries)), 0
	canvass(t, keyapi.Survey, entries, func(e *entry, ask asker[keyapi.Inquiry, keyapi.Holding]) {
		c, s := e.Certificate, &summaries[at]
		at++
		*s = ValidatorSummary{
			PublicKey: c.PublicKey, Generation: c.Generation, FromEpoch: c.LowWatermark.Target, Members: c.Members.IDs(),
			Found: e.Found, Unfinished: !e.settled() || e.lacksDeposit(),
		}
		// Those who have confirmed are asked again: one may have come back from a backup.
		for _, id := range cluster.Union(s.Members, c.Former.IDs(), e.Unerased) {
			ask(id, keyapi.Inquiry{PublicKey: c.PublicKey, Generations: c.Generation + 1}, func(h keyapi.Holding, err error) {
				e.recall(h)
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

// sharesLost reports whether a key's first sharing has too few holders left to sign, by the word of more than f of them.
func sharesLost(c *manifest.Certificate, s ValidatorSummary) bool {
	return c.Generation == 0 && len(s.Shareless) > c.Members.F()
}
