package desk

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/splitkey/splitkey/internal/bls"
	"github.com/splitkey/splitkey/internal/ceremony"
	"github.com/splitkey/splitkey/internal/deed"
	"github.com/splitkey/splitkey/internal/ledger"
	"github.com/splitkey/splitkey/internal/parley"
)

// store makes our shares, and signs for each once it is on disk.
func (v *poolConnection) store(choices []parley.Choice) ([]parley.Receipt, []error) {
	pending, refusals := inParallel(v.Manager, choices, func(choice parley.Choice) (p ledger.PendingShare, err error) {
		if v.open[choice.Session] == nil {
			return p, errNotOpen
		}
		p.Sharing, p.Share, err = v.open[choice.Session].Finish(choice.Dealers)
		return p, err
	})
	var r *room // made once the update has begun, so that no other comes between
	var attempts attempts
	v.durably(refusals, func(c *ledger.Contents, i int) error {
		if r == nil {
			r, attempts = newRoom(c), attemptsOf(c)
		}
		it, p := &v.open[choices[i].Session].Session, pending[i]
		if _, served := c.Validators[p.PublicKey]; r.done(it) != nil || served && it.Previous == nil {
			return errors.New("we serve this validator already")
		}
		if err := r.take(it); err != nil {
			return err
		}
		attempts.add(c, p)
		for _, m := range it.Parties() {
			if record, met := v.met[m.ID]; met && record.Sequence >= c.Peers[m.ID].Sequence {
				c.Peers[m.ID] = record
			}
		}
		return nil
	})
	receipts := make([]parley.Receipt, len(choices))
	for i, p := range pending {
		if refusals[i] == nil {
			receipts[i] = parley.Receipt{Sharing: p.Sharing, Signature: deed.Sign(v.identity, p.Digest())}
		}
	}
	return receipts, refusals
}

// mostAttempts is how many pending shares of one validator's resharings we keep.
const mostAttempts = 8

// attempts lists the pending shares of each validator, oldest first.
type attempts map[ledger.Ticket][]deed.Digest

func attemptsOf(c *ledger.Contents) attempts {
	a := attempts{}
	for _, digest := range slices.SortedFunc(maps.Keys(c.Pending), func(x, y deed.Digest) int { return c.Pending[x].Attempt - c.Pending[y].Attempt }) {
		p := c.Pending[digest]
		a[ledger.TicketOf(&p.Sharing)] = append(a[ledger.TicketOf(&p.Sharing)], digest)
	}
	return a
}

// add stores a share. No deposit leaves the pool until we have confirmed the certificate, so an earlier attempt at a new key
// can go. A resharing's certificate needs no more of us, and a pool with an old book may yet find it, so a few of those stay.
func (a attempts) add(c *ledger.Contents, p ledger.PendingShare) {
	ticket, digest, keep := ledger.TicketOf(&p.Sharing), p.Digest(), 0
	if p.Generation > 0 {
		keep = mostAttempts - 1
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

// discard drops the pending shares of new keys, by their tickets. Those of a resharing stay.
func (v *poolConnection) discard(tickets []deed.Digest) ([]parley.None, []error) {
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

// room keeps count of our capacity through one request.
type room struct {
	capacity  int
	taken     map[ledger.Ticket]bls.PublicKey
	certified map[ledger.Ticket]*ledger.CertifiedShare
}

func newRoom(c *ledger.Contents) *room { return &room{c.Record.Capacity, c.Taken(), c.Certified()} }

func ticketOf(it *ceremony.Session) ledger.Ticket {
	return ledger.Ticket{Pool: it.Pool, Number: it.Ticket}
}

// done returns the seat that has made an item needless.
func (r *room) done(it *ceremony.Session) *ledger.CertifiedShare {
	if held := r.certified[ticketOf(it)]; held != nil && (it.Previous == nil || held.Generation > it.Previous.Generation) {
		return held
	}
	return nil
}

// take counts an item against our capacity, unless its validator is counted already.
func (r *room) take(it *ceremony.Session) error {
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
