package keymanager

import (
	"errors"
	"fmt"
	"slices"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/keys/dkg"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
)

var errNotOpen = errors.New("no such session is open")

// openSessions serves the Open step. We join each session that carries out an open move of our log, and is within our
// capacity. If we are one of a session's dealers, joining also makes our deals.
func (pc *poolConnection) openSessions(openings []keyapi.Opening) ([]keyapi.Joining, []error) {
	// Rule 1: a member deals only for a move that is open in the log.
	_, refusals := inParallel(pc.Manager, openings, func(o keyapi.Opening) (keyapi.None, error) {
		return keyapi.None{}, o.Check(pc.log)
	})
	var previous []*manifest.Certificate
	for i, o := range openings {
		if refusals[i] == nil && o.Previous != nil {
			previous = append(previous, o.Previous) // we may have missed this certificate
		}
	}
	refuseAll(refusals, pc.learnFromPool(previous))

	c := pc.ShareDB.Contents()
	seats := newSeatCounter(c)
	judge := pc.newJudge()
	answers := make([]keyapi.Joining, len(openings))
	secrets := make([]*tbls.SecretKey, len(openings))
	var joined []int
	for i := range openings {
		o := &openings[i]
		if refusals[i] == nil && o.Members.Has(pc.self.ID) {
			refusals[i] = seats.reserve(sharedb.Ticket{Pool: o.Pool, Number: o.Ticket})
		}
		if refusals[i] != nil {
			continue
		}
		joined = append(joined, i)
		if o.Previous != nil && o.Previous.Members.Has(pc.self.ID) {
			var whyNot error
			secrets[i], whyNot = pc.shareToDeal(c, judge, o)
			if whyNot != nil {
				answers[i].WhyNot = whyNot.Error()
			}
		}
	}
	inParallel(pc.Manager, joined, func(i int) (none keyapi.None, _ error) {
		refusals[i] = pc.join(&openings[i], secrets[i], &answers[i])
		return none, nil
	})
	pc.logOpenings(openings, answers, refusals)
	return answers, refusals
}

// shareToDeal returns our share of the sharing that is to be reshared, or why we do not deal.
func (pc *poolConnection) shareToDeal(c *sharedb.Contents, judge *judge, o *keyapi.Opening) (*tbls.SecretKey, error) {
	held := c.Validators[o.Previous.PublicKey].Find(o.Previous.Digest())
	if held == nil || held.Share == nil {
		return nil, sharedb.ErrUnknown
	}
	if err := pc.checkLeaver(pc.log.Validators[o.Ticket].Open); err != nil {
		return nil, err
	}
	// Rule 3: a member that would refuse the watermark does not deal.
	next := manifest.Sharing{
		ValidatorParameters: o.ValidatorParameters,
		Ticket:              o.Ticket,
		PublicKey:           o.Previous.PublicKey,
		Generation:          o.Generation(),
		Members:             o.Members,
	}
	if err := judge.check(c, handover{next: &next, watermark: o.Watermark}); err != nil {
		return nil, err
	}
	return held.Share, nil
}

func (pc *poolConnection) join(o *keyapi.Opening, secret *tbls.SecretKey, answer *keyapi.Joining) error {
	p, err := dkg.NewParticipant(o.Session, pc.self.ID, pc.identity, secret)
	if err == nil && o.Import != nil {
		err = p.Receive(dkg.PoolDealer, *o.Import)
	}
	if err == nil {
		answer.Deals = p.Deals()
		answer.Requests, err = p.Requests()
	}
	if err != nil {
		return err
	}
	name := o.Digest()
	pc.mu.Lock()
	defer pc.mu.Unlock()
	if pc.open[name] != nil || pc.dealt[name] || len(pc.open) >= sessionRoom || !pc.takeSessionRoom() {
		return errors.New("it was opened before, or too many others are open")
	}
	if len(pc.dealt) >= 4*keyapi.MaxQuestions {
		clear(pc.dealt)
	}
	pc.dealt[name] = true
	pc.open[name] = &openSession{p, sharedb.PositionOf(pc.log)}
	return nil
}

// logOpenings writes a line for each resharing that we join, before any deal of ours can leave. It writes one line for
// all that we refuse, so that a thief of the hot key cannot fill the log.
func (pc *poolConnection) logOpenings(openings []keyapi.Opening, answers []keyapi.Joining, refusals []error) {
	log := pc.Log.With("pool", pc.log.Definition.Name)
	refused := slices.DeleteFunc(slices.Clone(refusals), func(err error) bool { return err == nil })
	if len(refused) > 0 {
		log.Warn("we refuse to take part in a pool's dealings", "count", len(refused), "first", refused[0])
	}
	for i, o := range openings {
		if refusals[i] != nil || o.Previous == nil {
			continue
		}
		part := "we deal our share"
		if answers[i].WhyNot != "" {
			part = "we do not deal: " + answers[i].WhyNot
		} else if !answers[i].Deals {
			part = "we are new"
		}
		log.Info("a resharing begins", "key", o.Previous.PublicKey, "generation", o.Generation(),
			"members", pc.namesOf(o.Members), "part", part)
	}
}

func (pc *poolConnection) namesOf(members manifest.Committee) string {
	var names []string
	for _, member := range members {
		names = append(names, pc.log.Operators[member.ID].Name)
	}
	return fmt.Sprint(names)
}

// deal serves the Deal step. The guardian may have withdrawn the mandate since the session was opened.
func (pc *poolConnection) deal(requests []dkg.DealRequest) ([]dkg.SealedDeal, []error) {
	return inParallel(pc.Manager, requests, func(request dkg.DealRequest) (dkg.SealedDeal, error) {
		session := pc.open[request.Session]
		if session == nil {
			return dkg.SealedDeal{}, errNotOpen
		}
		validator := pc.log.Validators[session.Ticket]
		if validator == nil || validator.Open == nil || validator.Open.Mandate != session.Mandate {
			return dkg.SealedDeal{}, errors.New("the pool's log has closed its mandate")
		}
		if err := pc.checkLeaver(validator.Open); err != nil {
			return dkg.SealedDeal{}, err
		}
		return session.Seal(request)
	})
}

// receive serves the Receive step.
func (pc *poolConnection) receive(deals []dkg.SealedDeal) ([][]byte, []error) {
	return inParallel(pc.Manager, deals, func(sealed dkg.SealedDeal) ([]byte, error) {
		session := pc.open[sealed.Request.Session]
		if session == nil {
			return nil, errNotOpen
		}
		return session.Unseal(sealed)
	})
}
