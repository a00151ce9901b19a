package beacon

import (
	"context"
	"math"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

// Slots spans what the nodes' own clocks show. A slot has begun only if it has by Earliest, and it may be as late as Latest.
// So a node with a wrong clock can cost duties, but never allows what a node with the right one forbids.
type Slots struct{ Earliest, Latest duty.Slot }

// CurrentSlot reads every node's clock, and fails unless one of them is in sync.
func (c *Client) CurrentSlot(ctx context.Context) (Slots, error) {
	began := time.Now()
	if err := c.readClocks(ctx); err != nil {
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
		slots.Latest = max(slots.Latest, least)
		if r.inSync { // a syncing node may name a slot short of its clock
			slots.Earliest = min(slots.Earliest, most)
		}
	}
	if slots.Earliest > slots.Latest {
		return Slots{}, errSyncing // it fell out of sync just now
	}
	return slots, nil
}

// readClocks waits for a node that is in sync, and a moment more for each other one, unless that failed the last time.
// A node that must first show its network, as all spares must at a start, gets a moment for each request of that.
func (c *Client) readClocks(ctx context.Context) error {
	const admissionRequests = 4 // with the connecting
	type call struct {
		done    chan struct{}
		moments time.Duration // how many hedge delays it gets
	}
	awaited := make(map[*node]call, len(c.nodes))
	for _, n := range c.nodes {
		switch h := n.snapshot(); {
		case h.clockOverdue: // it is asked, but not waited for
		case h.admitted:
			awaited[n] = call{make(chan struct{}), 1}
		default:
			awaited[n] = call{make(chan struct{}), 1 + admissionRequests}
		}
	}
	err := c.each(ctx, func(ctx context.Context, n *node) error {
		if call, ok := awaited[n]; ok {
			defer close(call.done)
		}
		if err := c.admit(ctx, n); err != nil {
			return err
		}
		return n.checkSync(ctx)
	})
	if err != nil {
		return err
	}
	first := time.Now()
	for n, call := range awaited {
		timeout, cancel := context.WithDeadline(ctx, first.Add(call.moments*c.hedgeDelay()))
		select {
		case <-call.done:
		case <-timeout.Done():
			if !isClosed(call.done) {
				n.update(func(h *health) { h.problem, h.clockOverdue = errOvertaken, true })
			}
		}
		cancel()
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
