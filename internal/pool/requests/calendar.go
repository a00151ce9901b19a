package requests

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/request"
)

// ClosingEpochs is how long before Izar a public network is to close its registration contract (EIP-8588). That has no
// timestamp yet, and no node names one. So this is when we expect it, and the contract itself says when it has happened.
const ClosingEpochs = 1000

// finalityEpochs is how far the finalised checkpoint lies behind, at the least.
const finalityEpochs = 2

// ContractState says whether the registration contract takes requests. It is empty until the contract is read.
type ContractState string

// The states.
const (
	Undeployed ContractState = "undeployed" // registration has not opened
	Open       ContractState = "open"       // it queues requests, and blocks take them from Heze on
	Closed     ContractState = "closed"     // requests revert, and those that were queued are lost
)

// ErrClosing says that the contract is still open, though it was expected to have closed.
var ErrClosing = fmt.Errorf("under %d epochs are left until Izar, so the registration contract may close at any moment (EIP-8588). "+
	"A registration that is written again and not final by the fork exits its validator with all of its sources", ClosingEpochs)

// ErrTooLate says that no request can count any more.
var ErrTooLate = errors.New("it is too late to register. Izar exits each validator that has no registration, " +
	"and holds its stake for 2,048 epochs: to have that sooner, exit it before the fork")

// Timing says how the nearness of the fork limits the registrations.
type Timing struct {
	Public bool // the network is one whose finality may stall, and whose contract closes early
	// FirstOnly leaves out each validator that has a registration, and so may go on for as long as the contract is open.
	FirstOnly bool
}

func (c *Chain) checkOpen(timing Timing) error {
	isClosing := timing.Public && c.Izar != Undated && c.Epoch+ClosingEpochs >= c.Izar
	switch next := c.dequeuedIn(c.QueueLength + 1); {
	case c.Contract == Closed:
		return fmt.Errorf("the registration contract has closed (EIP-8588), and would revert each request: %w", ErrTooLate)
	case c.Epoch+finalityEpochs >= c.Izar:
		return fmt.Errorf("registration has closed, since a request had to have its block by the start of epoch %d: %w",
			max(c.Izar, finalityEpochs)-finalityEpochs, ErrTooLate)
	case c.Contract == Undeployed:
		return fmt.Errorf("registration has not opened: the chain has no contract at %v yet", request.Registrations)
	case next != nil && *next+finalityEpochs >= c.Izar:
		return fmt.Errorf("%d requests wait in the contract's queue, and blocks cannot take them in time: %w", c.QueueLength, ErrTooLate)
	case isClosing && !timing.FirstOnly:
		return ErrClosing
	case c.Contract != Open && (isClosing || c.Epoch < c.Heze):
		return errors.New("the registration contract was not read, so it may be closed, or have these requests already")
	}
	return nil
}

// closesIn returns the epoch by which a request must have left the contract's queue. The fork must have a date.
func (c *Chain) closesIn() duty.Epoch {
	lead := duty.Epoch(finalityEpochs)
	if c.Public {
		lead = ClosingEpochs
	}
	return max(c.Izar, lead) - lead
}

// creditedIn returns the first epoch in which the chain can credit a deposit that is sent now.
func (c *Chain) creditedIn() duty.Epoch {
	var gwei uint64
	for _, d := range c.deposits {
		gwei += d.Gwei
	}
	return c.Epoch + finalityEpochs + duty.Epoch(gwei/churnGwei)
}

// ErrNoTimeToDeposit says that Izar would come between a deposit and its use.
var ErrNoTimeToDeposit = errors.New("the Izar fork is too near for a deposit")

func (c *Chain) checkCreditedInTime() error {
	if credited := c.creditedIn(); credited >= c.Izar {
		return fmt.Errorf("%w: it comes in epoch %d, and the chain would credit none before epoch %d", ErrNoTimeToDeposit, c.Izar, credited)
	}
	return nil
}

// CheckTimeToCreate fails unless a validator whose deposit is sent now can be active and registered before Izar.
// That fork would exit it, and hold its stake. It asks the node only if the fork has a date.
func (r Reader) CheckTimeToCreate(ctx context.Context, clock *duty.Chain) (err error) {
	present, _ := clock.SlotAt(time.Now())
	c := chainIn(clock, present)
	if c.Public = r.Public; c.Izar == Undated {
		return nil
	}
	if c.deposits, err = r.Beacon.QueuedDeposits(ctx); err != nil {
		return fmt.Errorf("cannot find out whether a deposit would come in time for Izar: %w", err)
	}
	if active := c.creditedIn() + exitEpochs; active >= c.closesIn() {
		return fmt.Errorf("%w: a new validator would not be active before epoch %d, and must be registered by epoch %d, "+
			"or the fork exits it and holds its stake", ErrNoTimeToDeposit, active, c.closesIn())
	}
	return nil
}

func (c *Chain) epochLength() time.Duration { return time.Duration(c.slotsPerEpoch) * c.slotLength }

// dequeuedIn returns the first epoch in which a block can take the request at a place, or nil while Heze has no date.
func (c *Chain) dequeuedIn(place uint64) *duty.Epoch {
	if c.Heze == Undated {
		return nil
	}
	return new(max(c.Epoch, c.Heze) + duty.Epoch((max(place, 1)-1)/request.DequeuedPerBlock/max(c.slotsPerEpoch, 1)))
}

// Queue is how the registration contract stands.
type Queue struct {
	State  ContractState `json:"state"`
	Length uint64        `json:"length"` // the whole network's requests
	// ClosesIn is the epoch by which a request must have left the queue; nil while Izar has no date. On a public network
	// it is an estimate, since EIP-8588 has no timestamp yet.
	ClosesIn *duty.Epoch `json:"closes_epoch"`

	Ours      int    `json:"ours"`       // validators of the pool with a request in it
	LastPlace uint64 `json:"last_place"` // of those requests
	// TakenIn is the first epoch in which a block can take that one; nil if there is none, or Heze has no date.
	TakenIn *duty.Epoch `json:"taken_epoch"`
}

// IsLate reports whether the contract is expected to close on a request of the pool.
func (q *Queue) IsLate() bool {
	return q.TakenIn != nil && q.ClosesIn != nil && *q.TakenIn >= *q.ClosesIn
}

// Queue returns nil unless the contract was read. It counts so many more requests as if they were sent now.
func (c *Chain) Queue(more int) *Queue {
	if c.Contract == "" {
		return nil
	}
	q := &Queue{State: c.Contract, Length: c.QueueLength, Ours: more}
	if c.Izar != Undated {
		q.ClosesIn = new(c.closesIn())
	}
	for index, place := range c.places {
		if find(c.Stakes, index) != nil {
			q.Ours, q.LastPlace = q.Ours+1, max(q.LastPlace, place)
		}
	}
	if more > 0 {
		q.LastPlace = c.QueueLength + uint64(more)
	}
	if q.Ours > 0 && q.State == Open {
		q.TakenIn = c.dequeuedIn(q.LastPlace)
	}
	return q
}
