package beacon

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

// ClockReading is what one node's clock showed, between two moments of the monotonic clock.
//
// The Beacon API has no clock. On some clients head_slot + sync_distance is one, but on others sync_distance is 0 whenever
// the node is in sync. So the time comes from HTTP's Date header.
type ClockReading struct {
	Node            int       // the node's id, which no other node of the client ever has
	Name            string    // as in Health.Address
	Untrusted       bool      // the node's URL has ClockOffMark, so Date must decide nothing
	Date            time.Time // cut to the second; zero if the node sent none
	Reached         duty.Slot // the node has reached this slot at least, and may be any number of slots further
	Asked, Answered time.Duration
}

// Contradicts reports whether the node's clock is surely further than a tolerance from a wall clock,
// which showed asked before the request and answered after it. An untrusted clock contradicts nothing.
func (r ClockReading) Contradicts(asked, answered time.Time, tolerance time.Duration) bool {
	if r.Date.IsZero() || r.Untrusted {
		return false
	}
	return r.Date.After(answered.Add(tolerance)) || r.Date.Add(time.Second).Before(asked.Add(-tolerance))
}

// LeastOffset returns how far the node's clock is at least ahead of a wall clock, or behind if negative, so that a
// slow answer accuses no clock. It is 0 for a clock that has no say.
func (r ClockReading) LeastOffset(asked, answered time.Time) time.Duration {
	switch {
	case r.Date.IsZero() || r.Untrusted:
		return 0
	case r.Date.After(answered):
		return r.Date.Sub(answered)
	}
	return min(r.Date.Add(time.Second).Sub(asked), 0)
}

// SyncStatus is a node's answer to /eth/v1/node/syncing.
type SyncStatus struct {
	Head        duty.Slot `json:"head_slot,string"`
	Distance    duty.Slot `json:"sync_distance,string"`
	Syncing     bool      `json:"is_syncing"`
	Optimistic  bool      `json:"is_optimistic"`
	NoExecution bool      `json:"el_offline"`
	Date        time.Time `json:"-"` // from the header; zero if there is none
}

// Reading returns what the answer says about the node's clock.
func (s SyncStatus) Reading(asked, answered time.Duration) ClockReading {
	// Prysm's distance wraps around when a block comes a moment early, and the sum undoes that.
	return ClockReading{Date: s.Date, Reached: s.Head + s.Distance, Asked: asked, Answered: answered}
}

// ReadClocks asks every node for the time, and returns the latest reading of each that has ever given one.
// So a node whose reading was there before, and is missing now, has been removed or refused.
// An old answer from a cache is no reading, and a fresh one has no Date.
// The error says that no node is in sync now. A node that is not in sync still knows the time.
func (c *Client) ReadClocks(ctx context.Context) (readings []ClockReading, err error) {
	err = c.readClocks(ctx)
	for _, n := range c.nodes() {
		if r := n.snapshot().clock; r.Answered != 0 {
			r.Node = n.id
			r.Name = n.name
			r.Untrusted = n.clockOff
			readings = append(readings, r)
		}
	}
	return readings, err
}

// Slots holds the slots that the slowest and the fastest node are known to have reached. Each may be a second behind its node.
// So a node with a wrong clock can hold things up, but it never allows what a node with the right one forbids.
type Slots struct{ Earliest, Latest duty.Slot }

// CurrentSlot reads every node's clock, and fails unless one of them is in sync. Chain must have succeeded.
func (c *Client) CurrentSlot(ctx context.Context) (Slots, error) {
	began := c.seams.Monotonic()
	if err := c.readClocks(ctx); err != nil {
		return Slots{}, err
	}
	chain, slots := c.chain.Load(), Slots{Earliest: math.MaxUint64}
	for _, n := range c.nodes() {
		seen := n.snapshot()
		r := seen.clock
		if r.Answered == 0 || began-r.Answered > time.Duration(chain.SlotsPerEpoch)*chain.SlotLength {
			continue // a node that falls silent still counts for an epoch
		}
		shown := r.Date.Add(c.seams.Monotonic() - r.Answered)
		if r.Date.IsZero() || n.clockOff {
			shown = time.Now()
		}
		slot, _ := chain.SlotAt(shown)
		reached := max(slot, seen.head) // a block shows that its slot has begun
		if n == c.preferred() {
			slot = reached // a fallback's block moves only that fallback's own clock on
		}
		slots = Slots{min(slots.Earliest, reached), max(slots.Latest, slot)}
	}
	if slots.Earliest > slots.Latest {
		return Slots{},
			errors.New("no beacon node has told the time: each answers from a cache, or has just been replaced")
	}
	return slots, nil
}

// readClocks waits for a node that is in sync, and a moment more for each other one, unless that failed the last time.
// A node that must first show its network, as all fallbacks must at a start, gets a moment for each request of that.
func (c *Client) readClocks(ctx context.Context) error {
	const admissionRequests = 4 // with the connecting
	type call struct {
		done    chan struct{}
		moments time.Duration // how many hedge delays it gets
	}
	awaited := map[*node]call{}
	for _, n := range c.nodes() {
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
		return c.checkSyncOf(ctx, n)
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
