package keymanager

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
)

// store serves the Store step. It makes our share from the deals of the chosen dealers, and saves it as a pending share.
// It signs the receipt only once the share is on disk.
func (pc *poolConnection) store(choices []keyapi.Choice) ([]keyapi.Receipt, []error) {
	pending, refusals := inParallel(pc.Manager, choices, func(choice keyapi.Choice) (p sharedb.PendingShare, err error) {
		session := pc.open[choice.Session]
		if session == nil {
			return p, errNotOpen
		}
		p.Mandate = session.Mandate
		p.DealtAt = session.openedAt
		p.Sharing, p.Share, err = session.Finish(choice.Dealers)
		if err != nil {
			return p, err
		}
		err = manifest.CheckTicket(p.Ticket, p.PublicKey, p.Imported())
		if err == nil && p.Imported() && p.Generation == 0 {
			err = pc.CheckNoOtherPoolHas(pc.pool, p.PublicKey)
		}
		return p, err
	})
	var seats *seatCounter // made inside the update, so that no other update can make it stale
	var old *oldShares
	var attempts attempts
	var imports pendingImports
	var log *poollog.State
	pc.updateEach(refusals, func(c *sharedb.Contents, i int) error {
		if seats == nil {
			seats = newSeatCounter(c)
			old = oldSharesOf(c, pc.pool)
			attempts = attemptsOf(c)
			imports = pendingImportsOf(c)
			log = pc.Logs.State(pc.pool) // it may have named one of our pending shares since this request came
		}
		if log == nil {
			return errNotServed
		}
		p := pending[i]
		// A takeover may have dropped an operator's admission since the session was opened.
		if !pc.log.Lists(p.Members, p.Members.IDs()) || !pc.log.Lists(p.Former, p.Former.IDs()) {
			return errors.New("the pool's log no longer has all of its members")
		}
		if err := cmp.Or(c.CheckFits(&p.Sharing), imports.checkOnly(&p.Sharing)); err != nil {
			return err
		}
		if err := seats.reserve(sharedb.TicketOf(&p.Sharing)); err != nil {
			return err
		}
		if err := old.reserve(&p.Sharing); err != nil {
			return err
		}
		attempts.add(c, log, p)
		c.AddPeers(pc.recordsOf(&p.Sharing)...)
		return nil
	})
	receipts := make([]keyapi.Receipt, len(choices))
	for i, p := range pending {
		if refusals[i] == nil {
			receipts[i] = pc.receiptFor(&p.Sharing)
		}
	}
	return receipts, refusals
}

func (m *Manager) receiptFor(s *manifest.Sharing) keyapi.Receipt {
	return keyapi.Receipt{Sharing: *s, Signature: manifest.Sign(m.identity, s.Digest())}
}

// mostAttempts is how many pending shares we keep of one validator, beside those whose sharings are in the log.
// Several copies of a pool may race, and the log may yet name any of their sharings.
const mostAttempts = 8

// attempts lists the digests of each validator's pending shares, oldest first.
type attempts map[sharedb.Ticket][]manifest.Digest

func attemptsOf(c *sharedb.Contents) attempts {
	oldestFirst := func(x, y manifest.Digest) int { return c.Pending[x].Attempt - c.Pending[y].Attempt }
	a := attempts{}
	for _, digest := range slices.SortedFunc(maps.Keys(c.Pending), oldestFirst) {
		p := c.Pending[digest]
		ticket := sharedb.TicketOf(&p.Sharing)
		a[ticket] = append(a[ticket], digest)
	}
	return a
}

// add stores a pending share, and drops the oldest attempt if there are too many. It never drops a share that the log
// names, or that a takeover may have dropped from the log.
func (a attempts) add(c *sharedb.Contents, log *poollog.State, p sharedb.PendingShare) {
	digest := p.Digest()
	if _, share := c.ShareOf(p.PublicKey, digest); share != nil {
		return
	}
	ticket := sharedb.TicketOf(&p.Sharing)
	var unlogged []manifest.Digest
	for _, earlier := range a[ticket] {
		other, kept := c.Pending[earlier]
		if !kept {
			continue
		}
		p.Attempt = other.Attempt + 1
		if other.DealtAt.Takeover == log.Takeover && !other.IsLogged(log) {
			unlogged = append(unlogged, earlier)
		}
	}
	if len(unlogged) >= mostAttempts {
		delete(c.Pending, unlogged[0])
	}
	c.Pending[digest] = p
	a[ticket] = append(a[ticket], digest)
}

// seatCounter counts our seats against our capacity while one request is served.
type seatCounter struct {
	capacity int
	taken    map[sharedb.Ticket]bool
	outgoing int
	unstaked map[manifest.Digest][]tbls.PublicKey // see Contents.LeftUnstaked
}

func newSeatCounter(c *sharedb.Contents) *seatCounter {
	return &seatCounter{c.Record.Capacity, c.Taken(), c.Outgoing(), c.LeftUnstaked()}
}

// reserve takes a seat for a validator, unless that validator has one already.
func (seats *seatCounter) reserve(ticket sharedb.Ticket) error {
	if !seats.taken[ticket] && len(seats.taken) >= seats.capacity {
		return fmt.Errorf("our capacity of %d validators is used up", seats.capacity)
	}
	// A rebalance gives a full operator new seats before the old shares are erased. So those have as much room again.
	if !seats.taken[ticket] && (len(seats.taken)+seats.outgoing)/2 >= seats.capacity {
		return fmt.Errorf("our capacity of %d validators is used up, since we still hold the shares of %d that have "+
			"moved on: have their new members run, or replace those", seats.capacity, seats.outgoing)
	}
	if left := len(seats.unstaked[ticket.Pool]); !seats.taken[ticket] && left/mostLeftUnstaked >= seats.capacity {
		return fmt.Errorf("our capacity of %d validators is used up for this pool, which has moved %d away from us that "+
			"the chain shows no stake for: deposit those, or have us raise the capacity", seats.capacity, left)
	}
	seats.taken[ticket] = true
	return nil
}
