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

// A member asks each dealer for its deals, and asks again later, because a link may lose frames. This pace stays within
// the allowance of any peer's inbox.
const (
	wantEvery    = 100 * time.Millisecond
	wantAgain    = 3 * time.Second
	dealsInFrame = 24
)

var errNotOpen = errors.New("no such session is open")

// participant is our side of an open session, with the deals that have arrived for the session and are not checked yet.
type participant struct {
	*dkg.Participant
	arrived map[cluster.OperatorID]*dkg.Deal // by dealer; under Manager.mu
}

// openSessions serves the Open step. We join each session that is valid, not yet certified, and within our capacity. If
// we are one of a session's dealers, joining also makes our deals.
func (pc *poolConnection) openSessions(openings []keyapi.Opening) ([]keyapi.Admission, []error) {
	_, refusals := inParallel(pc.Manager, openings, func(o keyapi.Opening) (keyapi.None, error) { return keyapi.None{}, pc.checkSession(&o.Session) })
	var previous []*manifest.Certificate
	for i, o := range openings {
		if refusals[i] == nil && o.Previous != nil {
			previous = append(previous, o.Previous) // we may have missed this certificate
		}
	}
	refuseAll(refusals, pc.learn(previous))

	c := pc.ShareDB.Contents()
	seats, admissions, secrets := newSeatCounter(c), make([]keyapi.Admission, len(openings)), make([]*tbls.SecretKey, len(openings))
	var joined []int
	for i, o := range openings {
		if refusals[i] != nil {
			continue
		}
		if done := seats.alreadyCertified(&o.Session); done != nil {
			admissions[i].Known = &done.Certificate
			continue
		}
		if secrets[i], refusals[i] = pc.shareToDeal(c, o.Previous); refusals[i] == nil && o.Members.Has(pc.self.ID) {
			refusals[i] = seats.reserve(&o.Session)
		}
		if refusals[i] == nil {
			joined = append(joined, i)
		}
	}
	inParallel(pc.Manager, joined, func(i int) (none keyapi.None, _ error) {
		admissions[i].Deals, refusals[i] = pc.join(openings[i], secrets[i])
		return none, nil
	})
	return admissions, refusals
}

func (pc *poolConnection) checkSession(session *dkg.Session) error {
	if session.Previous != nil && !pc.guardian {
		return errNoGuardian
	}
	if err := session.Check(pc.pool); err != nil {
		return err
	}
	for _, member := range session.Parties() {
		if member != pc.self.Member() && pc.met[member.ID].Member() != member {
			return fmt.Errorf("we have no record of operator %d, or one with another identity", member.ID)
		}
	}
	return nil
}

// shareToDeal returns our share of the generation that is to be reshared. It returns nil for a new key, and if we hold
// no such share. It fails if the validator may not be reshared now.
func (pc *poolConnection) shareToDeal(c *sharedb.Contents, previous *manifest.Certificate) (*tbls.SecretKey, error) {
	if previous == nil {
		return nil, nil
	}
	epoch, _, err := pc.epoch()
	if err != nil {
		return nil, err
	}
	if _, err := c.IsNews(previous); errors.Is(err, sharedb.ErrUnknown) {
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

func (pc *poolConnection) join(o keyapi.Opening, secret *tbls.SecretKey) (deals bool, err error) {
	p, err := dkg.NewParticipant(o.Session, pc.self.ID, pc.identity, secret)
	if err == nil && o.Import != nil {
		err = p.Receive(dkg.PoolDealer, *o.Import)
	}
	if err != nil {
		return false, err
	}
	name := o.Digest()
	pc.mu.Lock()
	defer pc.mu.Unlock()
	if pc.participants[name] != nil || pc.dealt[name] || len(pc.open) >= keyapi.MaxQuestions {
		return false, errors.New("it was opened before, or too many others are open")
	}
	if len(pc.dealt) >= 4*keyapi.MaxQuestions {
		clear(pc.dealt)
	}
	pc.dealt[name] = true
	pc.open[name] = &participant{p, map[cluster.OperatorID]*dkg.Deal{}}
	pc.participants[name] = pc.open[name]
	return p.Deals(), nil
}

// exchange returns the handler of the Exchange step. The handler fetches our deals from the dealers, for no longer than
// wait in all. It then checks the deals, and answers with a complaint against each awaited dealer that gave us no good
// one.
func (pc *poolConnection) exchange(wait time.Duration) func([]keyapi.Awaited) ([]dkg.DealReview, []error) {
	return func(awaited []keyapi.Awaited) ([]dkg.DealReview, []error) {
		pc.gather(awaited, time.Now().Add(wait))
		claimed := make(map[manifest.Digest]bool, len(awaited))
		return inParallel(pc.Manager, awaited, func(a keyapi.Awaited) (dkg.DealReview, error) {
			p, arrived := pc.claim(a.Session, claimed)
			if p == nil {
				return dkg.DealReview{}, errNotOpen
			}
			for dealer, deal := range arrived {
				if err := p.Receive(dealer, *deal); err != nil {
					pc.Log.Debug("a bad deal", "from", dealer, "error", err)
				}
			}
			return p.Review(a.Dealers)
		})
	}
}

// claim returns an open session and the deals that have arrived for it. A request may name a session twice, and only the
// first caller gets the session, so that two goroutines never share it.
func (pc *poolConnection) claim(name manifest.Digest, claimed map[manifest.Digest]bool) (*participant, map[cluster.OperatorID]*dkg.Deal) {
	pc.mu.Lock()
	defer pc.mu.Unlock()
	p := pc.open[name]
	if p == nil || claimed[name] {
		return nil, nil
	}
	claimed[name] = true
	return p, maps.Clone(p.arrived)
}

// gather asks each awaited dealer for its deals, repeatedly, until all have arrived or the time is up.
func (pc *poolConnection) gather(awaited []keyapi.Awaited, until time.Time) {
	type want struct {
		session manifest.Digest
		next    time.Time
	}
	wants := map[cluster.OperatorID][]*want{}
	for _, a := range awaited {
		for _, dealer := range a.Dealers {
			if p := pc.open[a.Session]; p != nil && dealer != pc.self.ID && dealer != dkg.PoolDealer && p.Dealers().Has(dealer) {
				wants[dealer] = append(wants[dealer], &want{session: a.Session})
			}
		}
	}
	for ; len(wants) > 0 && time.Now().Before(until); time.Sleep(wantEvery) {
		for dealer, list := range wants {
			pc.mu.Lock()
			wants[dealer] = slices.DeleteFunc(list, func(w *want) bool { return pc.open[w.session].arrived[dealer] != nil })
			pc.mu.Unlock()
			var msg message
			for _, w := range wants[dealer] {
				if now := time.Now(); len(msg.Want) < dealsInFrame && now.After(w.next) {
					msg.Want, w.next = append(msg.Want, w.session), now.Add(wantAgain)
				}
			}
			if len(msg.Want) > 0 {
				pc.send(dealer, msg)
			} else if len(wants[dealer]) == 0 {
				delete(wants, dealer)
			}
		}
	}
}

// exchangeDeals handles the deals in a peer's message. It sends the deals that the peer asks for, and keeps the first
// deal that the peer sends for each open session.
func (m *Manager) exchangeDeals(from cluster.OperatorID, msg *message) {
	var reply message
	m.mu.Lock()
	for _, name := range atMost(msg.Want, dealsInFrame) {
		if p := m.participants[name]; p != nil {
			if deal, owed := p.DealFor(from); owed {
				reply.Deals = append(reply.Deals, deal)
			}
		}
	}
	for _, deal := range msg.Deals {
		if p := m.participants[deal.Session]; p != nil && p.arrived[from] == nil && p.Dealers().Has(from) {
			deal.Keys = slices.Clone(atMost(deal.Keys, len(p.Members)+2)) // bounds the memory; one key too many is kept, so an overlong deal still fails its check
			deal.Share = slices.Clone(atMost(deal.Share, tbls.SecretKeySize+1))
			p.arrived[from] = &deal
		}
	}
	m.mu.Unlock()
	if len(reply.Deals) > 0 {
		m.send(from, reply)
	}
}

func (pc *poolConnection) justify(complaint dkg.Complaint) (dkg.Justification, error) {
	if p := pc.open[complaint.Session]; p != nil {
		return p.Justify(complaint)
	}
	return dkg.Justification{}, errNotOpen
}

func (pc *poolConnection) openJustification(justification dkg.Justification) ([]byte, error) {
	if p := pc.open[justification.Complaint.Session]; p != nil {
		return p.OpenJustification(justification)
	}
	return nil, errNotOpen
}
