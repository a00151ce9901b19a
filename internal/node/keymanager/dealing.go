package keymanager

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/dkg"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
)

// Deals are pulled, since a link may lose frames, and at a pace that stays within any peer's budget.
const (
	wantEvery    = 100 * time.Millisecond
	wantAgain    = 3 * time.Second
	dealsInFrame = 24
)

var errNotOpen = errors.New("no such item is open")

// participant is an open item, and the deals that have come for it and are not checked yet.
type participant struct {
	*dkg.Participant
	arrived map[cluster.OperatorID]*dkg.Deal // under the desk's lock
}

// openSessions deals in each item that is sound, not done yet, and within our capacity.
func (v *poolConnection) openSessions(openings []keyapi.Opening) ([]keyapi.Admission, []error) {
	_, refusals := inParallel(v.Manager, openings, func(o keyapi.Opening) (keyapi.None, error) { return keyapi.None{}, v.checkSession(&o.Session) })
	var previous []*manifest.Certificate
	for i, o := range openings {
		if refusals[i] == nil && o.Previous != nil {
			previous = append(previous, o.Previous) // we may have missed it
		}
	}
	refuseAll(refusals, v.learn(previous))

	c := v.ShareDB.Contents()
	room, admissions, secrets := newRoom(c), make([]keyapi.Admission, len(openings)), make([]*tbls.SecretKey, len(openings))
	var joined []int
	for i, o := range openings {
		if refusals[i] != nil {
			continue
		}
		if done := room.done(&o.Session); done != nil {
			admissions[i].Known = &done.Certificate
			continue
		}
		if secrets[i], refusals[i] = v.shareToDeal(c, o.Previous); refusals[i] == nil && o.Members.Has(v.self.ID) {
			refusals[i] = room.take(&o.Session)
		}
		if refusals[i] == nil {
			joined = append(joined, i)
		}
	}
	inParallel(v.Manager, joined, func(i int) (none keyapi.None, _ error) {
		admissions[i].Deals, refusals[i] = v.join(openings[i], secrets[i])
		return none, nil
	})
	return admissions, refusals
}

func (v *poolConnection) checkSession(it *dkg.Session) error {
	if it.Previous != nil && !v.guardian {
		return errNoGuardian
	}
	if err := it.Check(v.pool); err != nil {
		return err
	}
	for _, m := range it.Parties() {
		if m != v.self.Member() && v.met[m.ID].Member() != m {
			return fmt.Errorf("we have no card of operator %d, or one with another identity", m.ID)
		}
	}
	return nil
}

// shareToDeal returns our share of the generation that is to be reshared, if we have one.
func (v *poolConnection) shareToDeal(c *sharedb.Contents, previous *manifest.Certificate) (*tbls.SecretKey, error) {
	if previous == nil {
		return nil, nil
	}
	epoch, _, err := v.epoch()
	if err != nil {
		return nil, err
	}
	if _, err := c.Weigh(previous); errors.Is(err, sharedb.ErrUnknown) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	switch validator := c.Validators[previous.PublicKey]; {
	case validator.Newest().Generation != previous.Generation:
		return nil, errReshared
	case validator.Doppelganger.State != sharedb.DoppelgangerCleared:
		return nil, errDoppelgangerCheck
	case previous.LowWatermark.Target > epoch:
		return nil, fmt.Errorf("its last change takes effect only in epoch %d", previous.LowWatermark.Target)
	default:
		return validator.Newest().Share, nil
	}
}

func (v *poolConnection) join(o keyapi.Opening, secret *tbls.SecretKey) (deals bool, err error) {
	p, err := dkg.NewParticipant(o.Session, v.self.ID, v.identity, secret)
	if err == nil && o.Import != nil {
		err = p.Receive(dkg.Staker, *o.Import)
	}
	if err != nil {
		return false, err
	}
	name := o.Digest()
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.participants[name] != nil || v.dealt[name] || len(v.open) >= keyapi.MaxQuestions {
		return false, errors.New("it was opened before, or too many others are open")
	}
	if len(v.dealt) >= 4*keyapi.MaxQuestions {
		clear(v.dealt)
	}
	v.dealt[name] = true
	v.open[name] = &participant{p, map[cluster.OperatorID]*dkg.Deal{}}
	v.participants[name] = v.open[name]
	return p.Deals(), nil
}

// exchange gathers deals for at most so long, however they trickle in, and reports on them.
func (v *poolConnection) exchange(wait time.Duration) func([]keyapi.Awaited) ([]dkg.DealReview, []error) {
	return func(awaited []keyapi.Awaited) ([]dkg.DealReview, []error) {
		v.gather(awaited, time.Now().Add(wait))
		claimed := make(map[manifest.Digest]bool, len(awaited))
		return inParallel(v.Manager, awaited, func(a keyapi.Awaited) (dkg.DealReview, error) {
			p, arrived := v.claim(a.Session, claimed)
			if p == nil {
				return dkg.DealReview{}, errNotOpen
			}
			for dealer, deal := range arrived {
				if err := p.Receive(dealer, *deal); err != nil {
					v.Log.Debug("a bad deal", "from", dealer, "error", err)
				}
			}
			return p.Review(a.Dealers)
		})
	}
}

// claim gives an open item to one goroutine, even if a request names it twice.
func (v *poolConnection) claim(name manifest.Digest, claimed map[manifest.Digest]bool) (*participant, map[cluster.OperatorID]*dkg.Deal) {
	v.mu.Lock()
	defer v.mu.Unlock()
	p := v.open[name]
	if p == nil || claimed[name] {
		return nil, nil
	}
	claimed[name] = true
	return p, maps.Clone(p.arrived)
}

// gather asks each dealer for its deals, again and again, until all have come or the time is up.
func (v *poolConnection) gather(awaited []keyapi.Awaited, until time.Time) {
	type want struct {
		session manifest.Digest
		next    time.Time
	}
	wants := map[cluster.OperatorID][]*want{}
	for _, a := range awaited {
		for _, dealer := range a.Dealers {
			if p := v.open[a.Session]; p != nil && dealer != v.self.ID && dealer != dkg.Staker && p.Dealers().Has(dealer) {
				wants[dealer] = append(wants[dealer], &want{session: a.Session})
			}
		}
	}
	for ; len(wants) > 0 && time.Now().Before(until); time.Sleep(wantEvery) {
		for dealer, list := range wants {
			v.mu.Lock()
			wants[dealer] = slices.DeleteFunc(list, func(w *want) bool { return v.open[w.session].arrived[dealer] != nil })
			v.mu.Unlock()
			var m message
			for _, w := range wants[dealer] {
				if now := time.Now(); len(m.Want) < dealsInFrame && now.After(w.next) {
					m.Want, w.next = append(m.Want, w.session), now.Add(wantAgain)
				}
			}
			if len(m.Want) > 0 {
				v.send(dealer, m)
			} else if len(wants[dealer]) == 0 {
				delete(wants, dealer)
			}
		}
	}
}

// trade gives a peer the deals that it wants, and keeps those that it brings.
func (d *Manager) trade(from cluster.OperatorID, m *message) {
	var reply message
	d.mu.Lock()
	for _, name := range atMost(m.Want, dealsInFrame) {
		if p := d.participants[name]; p != nil {
			if deal, owed := p.DealFor(from); owed {
				reply.Deals = append(reply.Deals, deal)
			}
		}
	}
	for _, deal := range m.Deals {
		if p := d.participants[deal.Session]; p != nil && p.arrived[from] == nil && p.Dealers().Has(from) {
			deal.Keys = slices.Clone(atMost(deal.Keys, len(p.Members)+2)) // enough to show that there are too many
			deal.Share = slices.Clone(atMost(deal.Share, tbls.SecretKeySize+1))
			p.arrived[from] = &deal
		}
	}
	d.mu.Unlock()
	if len(reply.Deals) > 0 {
		d.send(from, reply)
	}
}

func (v *poolConnection) answer(a dkg.Complaint) (dkg.Justification, error) {
	if p := v.open[a.Session]; p != nil {
		return p.Justify(a)
	}
	return dkg.Justification{}, errNotOpen
}

func (v *poolConnection) unseal(s dkg.Justification) ([]byte, error) {
	if p := v.open[s.Complaint.Session]; p != nil {
		return p.OpenJustification(s)
	}
	return nil, errNotOpen
}
