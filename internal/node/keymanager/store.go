package keymanager

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/keys/dkg"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
)

// store makes our shares, and signs for each once it is on disk.
func (v *poolConnection) store(choices []keyapi.Choice) ([]keyapi.Receipt, []error) {
	pending, refusals := inParallel(v.Manager, choices, func(choice keyapi.Choice) (p sharedb.PendingShare, err error) {
		if v.open[choice.Session] == nil {
			return p, errNotOpen
		}
		p.Sharing, p.Share, err = v.open[choice.Session].Finish(choice.Dealers)
		return p, err
	})
	var r *room // made once the update has begun, so that no other comes between
	var attempts attempts
	v.durably(refusals, func(c *sharedb.Contents, i int) error {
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
	receipts := make([]keyapi.Receipt, len(choices))
	for i, p := range pending {
		if refusals[i] == nil {
			receipts[i] = keyapi.Receipt{Sharing: p.Sharing, Signature: manifest.Sign(v.identity, p.Digest())}
		}
	}
	return receipts, refusals
}

// mostAttempts is how many pending shares of one validator's resharings we keep.
const mostAttempts = 8

// attempts lists the pending shares of each validator, oldest first.
type attempts map[sharedb.Ticket][]manifest.Digest

func attemptsOf(c *sharedb.Contents) attempts {
	a := attempts{}
	for _, digest := range slices.SortedFunc(maps.Keys(c.Pending), func(x, y manifest.Digest) int { return c.Pending[x].Attempt - c.Pending[y].Attempt }) {
		p := c.Pending[digest]
		a[sharedb.TicketOf(&p.Sharing)] = append(a[sharedb.TicketOf(&p.Sharing)], digest)
	}
	return a
}

// add stores a share. No deposit leaves the pool until we have confirmed the certificate, so an earlier attempt at a new key
// can go. A resharing's certificate needs no more of us, and a pool with an old book may yet find it, so a few of those stay.
func (a attempts) add(c *sharedb.Contents, p sharedb.PendingShare) {
	ticket, digest, keep := sharedb.TicketOf(&p.Sharing), p.Digest(), 0
	if p.Generation > 0 {
		keep = mostAttempts - 1
	}
	earlier := slices.DeleteFunc(a[ticket], func(d manifest.Digest) bool { return d == digest })
	for ; len(earlier) > keep || len(earlier) > 0 && c.Pending[earlier[0]].Generation == 0; earlier = earlier[1:] {
		delete(c.Pending, earlier[0])
	}
	if len(earlier) > 0 {
		p.Attempt = c.Pending[earlier[len(earlier)-1]].Attempt + 1
	}
	c.Pending[digest], a[ticket] = p, append(earlier, digest)
}

// discard drops the pending shares of new keys, by their tickets. Those of a resharing stay.
func (v *poolConnection) discard(tickets []manifest.Digest) ([]keyapi.None, []error) {
	refusals := make([]error, len(tickets))
	var attempts attempts
	v.durably(refusals, func(c *sharedb.Contents, i int) error {
		if attempts == nil {
			attempts = attemptsOf(c)
		}
		for _, digest := range attempts[sharedb.Ticket{Pool: v.pool.Key, Number: tickets[i]}] {
			if c.Pending[digest].Generation == 0 {
				delete(c.Pending, digest)
			}
		}
		return nil
	})
	return make([]keyapi.None, len(tickets)), refusals
}

// room keeps count of our capacity through one request.
type room struct {
	capacity  int
	taken     map[sharedb.Ticket]tbls.PublicKey
	certified map[sharedb.Ticket]*sharedb.CertifiedShare
}

func newRoom(c *sharedb.Contents) *room { return &room{c.Record.Capacity, c.Taken(), c.Certified()} }

func ticketOf(it *dkg.Session) sharedb.Ticket {
	return sharedb.Ticket{Pool: it.Pool, Number: it.Ticket}
}

// done returns the seat that has made an item needless.
func (r *room) done(it *dkg.Session) *sharedb.CertifiedShare {
	if held := r.certified[ticketOf(it)]; held != nil && (it.Previous == nil || held.Generation > it.Previous.Generation) {
		return held
	}
	return nil
}

// take counts an item against our capacity, unless its validator is counted already.
func (r *room) take(it *dkg.Session) error {
	var key tbls.PublicKey
	if it.Previous != nil {
		key = it.Previous.PublicKey
	}
	switch other, taken := r.taken[ticketOf(it)]; {
	case taken && other != key && other != tbls.PublicKey{}: // an attempt at a new key gives way to what the guardian asks
		return errors.New("its ticket is another validator's")
	case !taken && len(r.taken) >= r.capacity:
		return fmt.Errorf("our capacity of %d validators is used up", r.capacity)
	}
	r.taken[ticketOf(it)] = key
	return nil
}
