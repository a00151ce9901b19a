package dealing

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/dkg"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/node/handover"
	"github.com/splitkey/splitkey/internal/node/keyenv"
)

var errNotOpen = errors.New("no such session is open")

// Open serves the Open step. We join each session that carries out an open move of our log, and is within our
// capacity. If we are one of a session's dealers, joining also makes our deals.
func (s *Sessions) Open(log poolstate.Tips, openings []keyapi.Opening) ([]keyapi.Joining, []error) {
	d := s.dealer
	stalled := d.CheckFinalises(s.pool)
	_, refusals := keyenv.InParallel(d.Env, openings, func(o keyapi.Opening) (keyapi.None, error) {
		return keyapi.None{}, cmp.Or(stalled, o.Check(log), s.checkExpiry(o.Expiry))
	})
	var previous []*manifest.Certificate
	for i, o := range openings {
		if refusals[i] == nil && o.Previous != nil {
			previous = append(previous, o.Previous) // we may have missed this certificate
		}
	}
	keyenv.RefuseAll(refusals, d.Learn(previous, s.recordsOf))

	c := d.ShareDB.Contents()
	seats := newSeatCounter(c)
	unsaved := d.ShareDB.CheckSaves() // or the others would each store a share that is of no use
	judge := d.NewJudge()
	answers := make([]keyapi.Joining, len(openings))
	secrets := make([]*tbls.SecretKey, len(openings))
	var joined []int
	for i := range openings {
		o := &openings[i]
		if refusals[i] == nil && o.Members.Has(d.self.ID) {
			refusals[i] = cmp.Or(unsaved, seats.reserve(sharedb.ValidatorID{Pool: o.Pool, Number: o.ValidatorID}))
		}
		if refusals[i] != nil {
			continue
		}
		joined = append(joined, i)
		if o.Previous != nil && o.Previous.Members.Has(d.self.ID) {
			var whyNot error
			if secrets[i], whyNot = d.shareToDeal(c, log.Head, judge, o); whyNot != nil {
				answers[i].WhyNot = whyNot.Error()
			}
		}
	}
	keyenv.InParallel(d.Env, joined, func(i int) (none keyapi.None, _ error) {
		refusals[i] = s.join(&openings[i], log.Head, secrets[i], &answers[i])
		return none, nil
	})
	d.logOpenings(log.Head, openings, answers, refusals)
	return answers, refusals
}

// checkExpiry bounds how long a pool can make us keep a pending share.
func (s *Sessions) checkExpiry(expiry duty.Epoch) error {
	const slack = 2 // our head may be of the last epoch, and the pool's clock in the next
	head, _ := s.dealer.Logs.HeadEpoch(s.pool)
	if expiry < max(head, 1) || expiry > head+poolstate.MaxExpiry+slack {
		return fmt.Errorf("its switch would expire in epoch %d, and our node's head is of epoch %d: check the clocks", expiry, head)
	}
	return nil
}

// shareToDeal returns our share of the sharing that is to be reshared, or why we do not deal.
func (d *Dealer) shareToDeal(
	c *sharedb.Contents, head *poolstate.State, judge *handover.Judge, o *keyapi.Opening,
) (*tbls.SecretKey, error) {
	held := c.Validators.Get(o.Previous.PublicKey).Find(o.Previous.Digest())
	if held == nil || held.Share == nil {
		return nil, sharedb.ErrUnknown
	}
	if !held.Doppelganger.Passed() {
		return nil, errors.New("the key is still under its doppelganger check, or has failed it")
	}
	if err := d.checkLeaver(head, head.Validator(o.ValidatorID).Open); err != nil {
		return nil, err
	}
	if o.Former.Has(d.self.ID) {
		if err := judge.Rehearse(head, keyapi.GenerationName{ValidatorID: o.ValidatorID, Generation: o.Generation - 1}); err != nil {
			return nil, err
		}
	}
	return held.Share, nil
}

// checkLeaver fails if the auto-replace policy has opened a move, and we do not accuse its leaver now. The accusations in
// the log are not enough: the leaver may have come back since.
func (d *Dealer) checkLeaver(head *poolstate.State, move *poolstate.OpenMove) error {
	if !move.ByRule() {
		return nil
	}
	return d.CheckSuspected(head, move.Leaver)
}

func (s *Sessions) join(o *keyapi.Opening, head *poolstate.State, secret *tbls.SecretKey, answer *keyapi.Joining) error {
	p, err := dkg.NewParticipant(o.Session, s.dealer.self.ID, s.dealer.ShareDB.Contents().Identity, secret)
	if err == nil && o.Import != nil {
		err = p.Receive(dkg.PoolDealer, *o.Import)
	}
	if err == nil {
		answer.Deals = p.Deals()
		answer.Requests, err = p.Requests()
	}
	if err == nil && !s.add(&session{p, o.IsBacked(head)}) {
		err = errors.New("it was opened before, or too many others are open")
	}
	return err
}

// logOpenings writes a line for each resharing that we join, before any deal of ours can leave. It writes one line for
// all that we refuse, so that a thief of the hot key cannot fill the log.
func (d *Dealer) logOpenings(head *poolstate.State, openings []keyapi.Opening, answers []keyapi.Joining, refusals []error) {
	log := d.Log.With("pool", head.Definition.Name)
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
		var names []string
		for _, member := range o.Members {
			names = append(names, head.Operators[member.ID].Name)
		}
		log.Info("a resharing begins", "key", o.Previous.PublicKey, "generation", o.Generation,
			"members", fmt.Sprint(names), "part", part)
	}
}

// stillOpen returns a session whose move may still be dealt. The guardian may have withdrawn it since it was opened.
func (s *Sessions) stillOpen(log poolstate.Tips, name manifest.Digest) (*dkg.Participant, *poolstate.OpenMove, error) {
	session := s.open[name]
	if session == nil {
		return nil, nil, errNotOpen
	}
	v, err := log.ToDeal(session.ValidatorID)
	if err != nil || v.Open.Mandate != session.Mandate {
		return nil, nil, errors.New("the pool's log has closed its mandate")
	}
	return session.Participant, v.Open, nil
}

// Deal serves the Deal step.
func (s *Sessions) Deal(log poolstate.Tips, requests []dkg.DealRequest) ([]dkg.SealedDeal, []error) {
	stalled := s.dealer.CheckFinalises(s.pool)
	return keyenv.InParallel(s.dealer.Env, requests, func(request dkg.DealRequest) (dkg.SealedDeal, error) {
		session, move, err := s.stillOpen(log, request.Session)
		if err := cmp.Or(err, stalled, s.dealer.checkLeaver(log.Head, move)); err != nil {
			return dkg.SealedDeal{}, err
		}
		return session.Seal(request)
	})
}

// Receive serves the Receive step.
func (s *Sessions) Receive(deals []dkg.SealedDeal) ([][]byte, []error) {
	return keyenv.InParallel(s.dealer.Env, deals, func(sealed dkg.SealedDeal) ([]byte, error) {
		session := s.open[sealed.Request.Session]
		if session == nil {
			return nil, errNotOpen
		}
		return session.Unseal(sealed)
	})
}
