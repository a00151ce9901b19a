package beacon

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/splitkey/splitkey/internal/duty"
)

var (
	errSyncing    = errors.New("the node is syncing")
	errOptimistic = errors.New("the node is optimistic: its execution client has not checked its head")
	errOvertaken  = errors.New("another node answered sooner")
)

// maxSlot lies centuries ahead on any real chain.
const maxSlot = 1 << 32

// health is what we have seen of a node.
type health struct {
	problem     error     // why it is asked last; nil once it has shown that it is sound
	head        duty.Slot // as of the last time that it was
	soundBefore duty.Slot // it has been seen in sync in the slot before this one, and nothing has shown otherwise
	clock       reading
	mute        bool // it did not show its clock in time, and has not since

	admitted bool   // it is known to be on our network
	losses   uint64 // of contact. After each, another node may be behind the address
}

// reading is what a node's clock showed, between two moments.
type reading struct {
	slot            duty.Slot
	asked, answered time.Time
	sound           bool
}

func (n *node) snapshot() health {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.health
}

func (n *node) update(change func(*health)) {
	n.mu.Lock()
	defer n.mu.Unlock()
	change(&n.health)
}

// lose forgets what a node has proved.
func (n *node) lose(why error) {
	n.update(func(h *health) { h.problem, h.soundBefore, h.admitted, h.losses = why, 0, false, h.losses+1 })
}

func (n *node) overtake() { n.update(func(h *health) { h.problem = errOvertaken }) }

// see takes a sign of life from a node that has reached a slot. unsound is why we may not sign on its word.
func (h *health) see(reached, head duty.Slot, unsound error) {
	if h.problem = unsound; unsound != nil {
		h.soundBefore = 0
	} else {
		h.head, h.soundBefore = head, max(h.soundBefore, reached+1)
	}
}

// check reads a node's clock and head, and returns an error unless it is in sync.
// It ignores el_offline, which Prysm shows while all is well.
func (n *node) check(ctx context.Context) error {
	r, asked := request{path: "/eth/v1/node/syncing"}, time.Now()
	s, err := get[struct {
		Head       duty.Slot `json:"head_slot,string"`
		Distance   duty.Slot `json:"sync_distance,string"`
		Syncing    bool      `json:"is_syncing"`
		Optimistic bool      `json:"is_optimistic"`
	}](ctx, n, r)
	if err != nil {
		return err
	}
	slot := s.Head + s.Distance // Prysm's distance wraps around when a block comes a moment early
	switch {
	case s.Head > maxSlot || slot > maxSlot:
		return n.failed(r, errors.New("the slot is out of range"))
	case s.Syncing:
		err = n.failed(r, fmt.Errorf("%w, at slot %d of %d", errSyncing, s.Head, slot))
	case s.Optimistic:
		err = n.failed(r, errOptimistic)
	}
	n.update(func(h *health) {
		h.see(slot, s.Head, err)
		h.mute = false
		if !asked.Before(h.clock.asked) {
			h.clock = reading{slot, asked, time.Now(), err == nil}
		}
	})
	return err
}

// checkIn returns an error unless a node is in sync in a slot. Mostly its head event has said so, and nothing is sent.
func (n *node) checkIn(ctx context.Context, s duty.Slot) error {
	if s < n.snapshot().soundBefore {
		return nil
	}
	return n.check(ctx)
}

// Health is how one node is doing, for an operator's status.
type Health struct {
	Address string    `json:"address"`
	Head    duty.Slot `json:"head"`
	Problem string    `json:"problem,omitempty"`
}

// Health describes each node.
func (c *Client) Health() []Health {
	all := make([]Health, len(c.nodes))
	for i, n := range c.nodes {
		h := n.snapshot()
		if all[i] = (Health{Address: n.name, Head: h.head}); h.problem != nil {
			all[i].Problem = h.problem.Error()
		}
	}
	return all
}
