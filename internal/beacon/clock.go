package beacon

import (
	"context"
	"math"
	"time"

	"github.com/splitkey/splitkey/internal/duty"
)

// Slots spans what the nodes' own clocks show. A slot has begun only if it has by Earliest, and it may be as late as Latest.
// So a node with a wrong clock can cost duties, but never allows what a node with the right one forbids.
type Slots struct{ Earliest, Latest duty.Slot }

// CurrentSlot reads every node's clock, and fails unless one of them is in sync.
func (c *Client) CurrentSlot(ctx context.Context) (Slots, error) {
	began := time.Now()
	if err := c.checkAll(ctx); err != nil {
		return Slots{}, err
	}
	chain := c.chain.Load()
	slots := Slots{Earliest: math.MaxUint64}
	for _, n := range c.nodes {
		r := n.snapshot().clock
		least, most := r.slot, r.slot
		if r.asked.Before(began) {
			// A node that falls silent still counts for an epoch, by the slots that its clock can have got to.
			if time.Since(r.asked) > time.Duration(chain.SlotsPerEpoch)*chain.SlotLength {
				continue
			}
			least += duty.Slot(time.Since(r.answered) / chain.SlotLength)
			most += duty.Slot(time.Since(r.asked)/chain.SlotLength) + 1
		}
		if slots.Latest = max(slots.Latest, least); r.sound { // a syncing node may name a slot short of its clock
			slots.Earliest = min(slots.Earliest, most)
		}
	}
	if slots.Earliest > slots.Latest {
		return Slots{}, errSyncing // it fell out of sync just now
	}
	return slots, nil
}

// checkAll waits for a node that is in sync, and a moment more for the others that have been answering.
func (c *Client) checkAll(ctx context.Context) error {
	awaited := make(map[*node]chan struct{}, len(c.nodes))
	for _, n := range c.nodes {
		if n.snapshot().problem == nil {
			awaited[n] = make(chan struct{})
		}
	}
	err := c.each(ctx, func(ctx context.Context, n *node) error {
		if done := awaited[n]; done != nil {
			defer close(done)
		}
		if err := c.admit(ctx, n); err != nil {
			return err
		}
		return n.check(ctx)
	})
	if err != nil {
		return err
	}
	patience, cancel := context.WithTimeout(ctx, c.hedge())
	defer cancel()
	for n, done := range awaited {
		select {
		case <-done:
		case <-patience.Done():
			if !isClosed(done) {
				n.overtake()
			}
		}
	}
	return nil
}

func isClosed(signal <-chan struct{}) bool {
	select {
	case <-signal:
		return true
	default:
		return false
	}
}
