package desk

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/bls"
	"github.com/splitkey/splitkey/internal/ceremony"
	"github.com/splitkey/splitkey/internal/cluster"
	"github.com/splitkey/splitkey/internal/deed"
	"github.com/splitkey/splitkey/internal/ledger"
	"github.com/splitkey/splitkey/internal/parley"
)

// Deals are pulled, since a link may lose frames, and at a pace that stays within any peer's budget.
const (
	wantEvery    = 100 * time.Millisecond
	wantAgain    = 3 * time.Second
	dealsInFrame = 24
)

var errNotOpen = errors.New("no such item is open")

// part is an open item, and the deals that have come for it and are not checked yet.
type part struct {
	*ceremony.Part
	arrived map[cluster.OperatorID]*ceremony.Deal // under the desk's lock
}

func (v *visit) openItems(openings []parley.Opening) ([]parley.Admission, []error) {
	_, refusals := each(v.Desk, openings, func(o parley.Opening) (parley.None, error) { return parley.None{}, v.checkItem(&o.Item) })
	var previous []*deed.Certificate
	for i, o := range openings {
		if refusals[i] == nil && o.Previous != nil {
			previous = append(previous, o.Previous) // we may have missed it
		}
	}
	refuseAll(refusals, v.learn(previous))

	c := v.Ledger.Contents()
	room, admissions, secrets := newRoom(c), make([]parley.Admission, len(openings)), make([]*bls.SecretKey, len(openings))
	var joined []int
	for i, o := range openings {
		if refusals[i] != nil {
			continue
		}
		if done := room.done(&o.Item); done != nil {
			admissions[i].Known = &done.Certificate
			continue
		}
		if secrets[i], refusals[i] = v.shareToDeal(c, o.Previous); refusals[i] == nil && o.Members.Place(v.self.ID) >= 0 {
			refusals[i] = room.take(&o.Item)
		}
		if refusals[i] == nil {
			joined = append(joined, i)
		}
	}
	each(v.Desk, joined, func(i int) (none parley.None, _ error) {
		admissions[i].Deals, refusals[i] = v.join(openings[i], secrets[i])
		return none, nil
	})
	return admissions, refusals
}

func (v *visit) checkItem(it *ceremony.Item) error {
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
func (v *visit) shareToDeal(c *ledger.Contents, previous *deed.Certificate) (*bls.SecretKey, error) {
	if previous == nil {
		return nil, nil
	}
	epoch, _, err := v.epoch()
	if err != nil {
		return nil, err
	}
	if _, err := c.Weigh(previous); errors.Is(err, ledger.ErrUnknown) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	switch validator := c.Validators[previous.PublicKey]; {
	case validator.Newest().Generation != previous.Generation:
		return nil, errors.New("it has been reshared since")
	case validator.Watch.State != ledger.Clear:
		return nil, errWatched
	case previous.Floor.Target > epoch:
		return nil, fmt.Errorf("its last change takes effect only in epoch %d", previous.Floor.Target)
	default:
		return validator.Newest().Share, nil
	}
}

func (v *visit) join(o parley.Opening, secret *bls.SecretKey) (deals bool, err error) {
	p, err := ceremony.NewPart(o.Item, v.self.ID, v.identity, secret)
	if err == nil && o.Import != nil {
		err = p.Receive(ceremony.Staker, *o.Import)
	}
	if err != nil {
		return false, err
	}
	name := o.Digest()
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.parts[name] != nil || v.dealt[name] || len(v.open) >= parley.MaxQuestions {
		return false, errors.New("it was opened before, or too many others are open")
	}
	if len(v.dealt) >= 4*parley.MaxQuestions {
		clear(v.dealt)
	}
	v.dealt[name] = true
	v.open[name] = &part{p, map[cluster.OperatorID]*ceremony.Deal{}}
	v.parts[name] = v.open[name]
	return p.Deals(), nil
}

// room keeps count of our capacity through one request.
type room struct {
	capacity  int
	taken     map[ledger.Ticket]bls.PublicKey
	certified map[ledger.Ticket]*ledger.Seat
}

func newRoom(c *ledger.Contents) *room { return &room{c.Card.Capacity, c.Taken(), c.Certified()} }

func ticketOf(it *ceremony.Item) ledger.Ticket {
	return ledger.Ticket{Pool: it.Pool, Number: it.Ticket}
}

// done returns the seat that has made an item needless.
func (r *room) done(it *ceremony.Item) *ledger.Seat {
	if seat := r.certified[ticketOf(it)]; seat != nil && (it.Previous == nil || seat.Generation > it.Previous.Generation) {
		return seat
	}
	return nil
}

func (r *room) take(it *ceremony.Item) error {
	var key bls.PublicKey
	if it.Previous != nil {
		key = it.Previous.PublicKey
	}
	switch other, taken := r.taken[ticketOf(it)]; {
	case taken && other != key && other != bls.PublicKey{}: // an attempt at a new key gives way to what the guardian asks
		return errors.New("its ticket is another validator's")
	case !taken && len(r.taken) >= r.capacity:
		return fmt.Errorf("our capacity of %d validators is used up", r.capacity)
	}
	r.taken[ticketOf(it)] = key
	return nil
}

// exchange gathers deals for at most so long, however they trickle in, and reports on them.
func (v *visit) exchange(wait time.Duration) func([]parley.Awaited) ([]ceremony.Report, []error) {
	return func(awaited []parley.Awaited) ([]ceremony.Report, []error) {
		v.gather(awaited, time.Now().Add(wait))
		claimed := make(map[deed.Digest]bool, len(awaited))
		return each(v.Desk, awaited, func(a parley.Awaited) (ceremony.Report, error) {
			p, arrived := v.claim(a.Item, claimed)
			if p == nil {
				return ceremony.Report{}, errNotOpen
			}
			for dealer, deal := range arrived {
				if err := p.Receive(dealer, *deal); err != nil {
					v.Log.Debug("a bad deal", "from", dealer, "error", err)
				}
			}
			return p.Report(a.Dealers)
		})
	}
}

// claim gives an open item to one goroutine, even if a request names it twice.
func (v *visit) claim(name deed.Digest, claimed map[deed.Digest]bool) (*part, map[cluster.OperatorID]*ceremony.Deal) {
	v.mu.Lock()
	defer v.mu.Unlock()
	p := v.open[name]
	if p == nil || claimed[name] {
		return nil, nil
	}
	claimed[name] = true
	return p, maps.Clone(p.arrived)
}

func (v *visit) gather(awaited []parley.Awaited, until time.Time) {
	type want struct {
		item deed.Digest
		next time.Time
	}
	wants := map[cluster.OperatorID][]*want{}
	for _, a := range awaited {
		for _, dealer := range a.Dealers {
			if p := v.open[a.Item]; p != nil && dealer != v.self.ID && dealer != ceremony.Staker && p.Dealers().Place(dealer) >= 0 {
				wants[dealer] = append(wants[dealer], &want{item: a.Item})
			}
		}
	}
	for ; len(wants) > 0 && time.Now().Before(until); time.Sleep(wantEvery) {
		for dealer, list := range wants {
			v.mu.Lock()
			wants[dealer] = slices.DeleteFunc(list, func(w *want) bool { return v.open[w.item].arrived[dealer] != nil })
			v.mu.Unlock()
			var m message
			for _, w := range wants[dealer] {
				if now := time.Now(); len(m.Want) < dealsInFrame && now.After(w.next) {
					m.Want, w.next = append(m.Want, w.item), now.Add(wantAgain)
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
func (d *Desk) trade(from cluster.OperatorID, m *message) {
	var reply message
	d.mu.Lock()
	for _, name := range m.Want[:min(len(m.Want), dealsInFrame)] {
		if p := d.parts[name]; p != nil {
			if deal, owed := p.DealFor(from); owed {
				reply.Deals = append(reply.Deals, deal)
			}
		}
	}
	for _, deal := range m.Deals {
		if p := d.parts[deal.Item]; p != nil && p.arrived[from] == nil && p.Dealers().Place(from) >= 0 {
			deal.Keys = slices.Clone(deal.Keys[:min(len(deal.Keys), len(p.Members)+2)]) // enough to show that there are too many
			deal.Share = slices.Clone(deal.Share[:min(len(deal.Share), bls.SecretKeySize+1)])
			p.arrived[from] = &deal
		}
	}
	d.mu.Unlock()
	if len(reply.Deals) > 0 {
		d.send(from, reply)
	}
}

func (v *visit) answer(a ceremony.Appeal) (ceremony.Sealed, error) {
	if p := v.open[a.Item]; p != nil {
		return p.Answer(a)
	}
	return ceremony.Sealed{}, errNotOpen
}

func (v *visit) unseal(s ceremony.Sealed) ([]byte, error) {
	if p := v.open[s.Appeal.Item]; p != nil {
		return p.Unseal(s)
	}
	return nil, errNotOpen
}

// store makes our shares, and signs for each once it is on disk.
func (v *visit) store(choices []parley.Choice) ([]parley.Receipt, []error) {
	pending, refusals := each(v.Desk, choices, func(choice parley.Choice) (p ledger.Pending, err error) {
		if v.open[choice.Item] == nil {
			return p, errNotOpen
		}
		p.Record, p.Share, err = v.open[choice.Item].Finish(choice.Dealers)
		return p, err
	})
	var r *room
	var attempts attempts
	v.durably(refusals, func(c *ledger.Contents, i int) error {
		if r == nil {
			r, attempts = newRoom(c), attemptsOf(c)
		}
		it, p := &v.open[choices[i].Item].Item, pending[i]
		if _, served := c.Validators[p.PublicKey]; r.done(it) != nil || served && it.Previous == nil {
			return errors.New("we serve this validator already")
		}
		if err := r.take(it); err != nil {
			return err
		}
		attempts.add(c, p)
		for _, m := range it.Parties() {
			if card, met := v.met[m.ID]; met && card.Edition >= c.Peers[m.ID].Edition {
				c.Peers[m.ID] = card
			}
		}
		return nil
	})
	receipts := make([]parley.Receipt, len(choices))
	for i, p := range pending {
		if refusals[i] == nil {
			receipts[i] = parley.Receipt{Record: p.Record, Signature: deed.Sign(v.identity, p.Digest())}
		}
	}
	return receipts, refusals
}

// attempts lists the pending shares of each validator, oldest first.
type attempts map[ledger.Ticket][]deed.Digest

func attemptsOf(c *ledger.Contents) attempts {
	a := attempts{}
	for _, digest := range slices.SortedFunc(maps.Keys(c.Pending), func(x, y deed.Digest) int { return c.Pending[x].Attempt - c.Pending[y].Attempt }) {
		p := c.Pending[digest]
		a[ledger.TicketOf(&p.Record)] = append(a[ledger.TicketOf(&p.Record)], digest)
	}
	return a
}

// add stores a share. No deposit leaves the pool until we have confirmed the certificate, so an earlier attempt at a new key
// can go. A resharing's certificate needs no more of us, and a pool with an old book may yet find it, so a few of those stay.
func (a attempts) add(c *ledger.Contents, p ledger.Pending) {
	ticket, digest, keep := ledger.TicketOf(&p.Record), p.Digest(), 0
	if p.Generation > 0 {
		keep = 7
	}
	earlier := slices.DeleteFunc(a[ticket], func(d deed.Digest) bool { return d == digest })
	for ; len(earlier) > keep || len(earlier) > 0 && c.Pending[earlier[0]].Generation == 0; earlier = earlier[1:] {
		delete(c.Pending, earlier[0])
	}
	if len(earlier) > 0 {
		p.Attempt = c.Pending[earlier[len(earlier)-1]].Attempt + 1
	}
	c.Pending[digest], a[ticket] = p, append(earlier, digest)
}

func (v *visit) discard(tickets []deed.Digest) ([]parley.None, []error) {
	refusals := make([]error, len(tickets))
	var attempts attempts
	v.durably(refusals, func(c *ledger.Contents, i int) error {
		if attempts == nil {
			attempts = attemptsOf(c)
		}
		for _, digest := range attempts[ledger.Ticket{Pool: v.pool.Key, Number: tickets[i]}] {
			if c.Pending[digest].Generation == 0 {
				delete(c.Pending, digest)
			}
		}
		return nil
	})
	return make([]parley.None, len(tickets)), refusals
}
