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

// store serves the Store step. It makes our share from the deals of the chosen dealers, and saves it as a pending share.
// It signs the receipt only once the share is on disk.
func (pc *poolConnection) store(choices []keyapi.Choice) ([]keyapi.Receipt, []error) {
	pending, refusals := inParallel(pc.Manager, choices, func(choice keyapi.Choice) (p sharedb.PendingShare, err error) {
		if pc.open[choice.Session] == nil {
			return p, errNotOpen
		}
		p.Sharing, p.Share, err = pc.open[choice.Session].Finish(choice.Dealers)
		return p, err
	})
	var seats *seatCounter // made inside the update, so that no other update can make it stale
	var attempts attempts
	pc.updateEach(refusals, func(c *sharedb.Contents, i int) error {
		if seats == nil {
			seats, attempts = newSeatCounter(c), attemptsOf(c)
		}
		session, p := &pc.open[choices[i].Session].Session, pending[i]
		if _, served := c.Validators[p.PublicKey]; seats.alreadyCertified(session) != nil || served && session.Previous == nil {
			return errors.New("we serve this validator already")
		}
		if err := seats.reserve(session); err != nil {
			return err
		}
		attempts.add(c, p)
		for _, member := range session.Parties() {
			if record, met := pc.met[member.ID]; met && record.Sequence >= c.Peers[member.ID].Sequence {
				c.Peers[member.ID] = record
			}
		}
		return nil
	})
	receipts := make([]keyapi.Receipt, len(choices))
	for i, p := range pending {
		if refusals[i] == nil {
			receipts[i] = keyapi.Receipt{Sharing: p.Sharing, Signature: manifest.Sign(pc.identity, p.Digest())}
		}
	}
	return receipts, refusals
}

// mostAttempts is how many pending shares we keep from the resharings of one validator.
const mostAttempts = 8

// attempts lists the digests of each validator's pending shares, oldest first.
type attempts map[sharedb.Ticket][]manifest.Digest

func attemptsOf(c *sharedb.Contents) attempts {
	a := attempts{}
	for _, digest := range slices.SortedFunc(maps.Keys(c.Pending), func(x, y manifest.Digest) int { return c.Pending[x].Attempt - c.Pending[y].Attempt }) {
		p := c.Pending[digest]
		a[sharedb.TicketOf(&p.Sharing)] = append(a[sharedb.TicketOf(&p.Sharing)], digest)
	}
	return a
}

// add stores a pending share, and drops those of earlier attempts that are safe to drop.
//
// An earlier attempt at a new key is always dropped: the pool gives out no deposit until we have confirmed the
// certificate. The last few attempts at a resharing are kept. A resharing can be certified without asking us again, and
// a pool that restores an old registry may still finish one of them.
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

// discard serves the Discard step: it drops the pending shares of new keys, by their tickets. The pending shares of a
// resharing stay.
func (pc *poolConnection) discard(tickets []manifest.Digest) ([]keyapi.None, []error) {
	refusals := make([]error, len(tickets))
	var attempts attempts
	pc.updateEach(refusals, func(c *sharedb.Contents, i int) error {
		if attempts == nil {
			attempts = attemptsOf(c)
		}
		for _, digest := range attempts[sharedb.Ticket{Pool: pc.pool.Key, Number: tickets[i]}] {
			if c.Pending[digest].Generation == 0 {
				delete(c.Pending, digest)
			}
		}
		return nil
	})
	return make([]keyapi.None, len(tickets)), refusals
}

// seatCounter counts our seats against our capacity while one request is served.
type seatCounter struct {
	capacity  int
	taken     map[sharedb.Ticket]tbls.PublicKey
	certified map[sharedb.Ticket]*sharedb.CertifiedShare
}

func newSeatCounter(c *sharedb.Contents) *seatCounter {
	return &seatCounter{c.Record.Capacity, c.Taken(), c.Certified()}
}

func ticketOf(session *dkg.Session) sharedb.Ticket {
	return sharedb.Ticket{Pool: session.Pool, Number: session.Ticket}
}

// alreadyCertified returns our newest generation of the session's validator if that generation makes the session
// needless, and otherwise nil.
func (seats *seatCounter) alreadyCertified(session *dkg.Session) *sharedb.CertifiedShare {
	if held := seats.certified[ticketOf(session)]; held != nil && (session.Previous == nil || held.Generation > session.Previous.Generation) {
		return held
	}
	return nil
}

// reserve takes a seat for the session's validator, unless that validator has one already.
func (seats *seatCounter) reserve(session *dkg.Session) error {
	var key tbls.PublicKey
	if session.Previous != nil {
		key = session.Previous.PublicKey
	}
	switch other, taken := seats.taken[ticketOf(session)]; {
	case taken && other != key && other != tbls.PublicKey{}: // a zero key is only an attempt at a new key, and does not block a resharing
		return errors.New("its ticket is another validator's")
	case !taken && len(seats.taken) >= seats.capacity:
		return fmt.Errorf("our capacity of %d validators is used up", seats.capacity)
	}
	seats.taken[ticketOf(session)] = key
	return nil
}
