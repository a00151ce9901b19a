package beacon

import (
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

// A payload is present if its envelope came before the deadline. Nimbus says instead whether it has imported the
// envelope by now, which also takes the blobs. So we note when each node announces a block and its envelope,
// and put such a node's word right. Where those notes leave a doubt, the node gives us no vote.

// timePayloads are the clients that note by themselves when an envelope came.
var timePayloads = []string{"lighthouse", "teku", "prysm", "grandine", "splitkey-devnet"}

const (
	keptArrivals = 8
	// largestLead is how far a healthy operator's clock may be from its nodes' clocks.
	largestLead = time.Second
)

var errUntimed = errors.New("neither its answers nor its event stream show whether the payload came in time")

// arrival is what one node has shown of one block. Each time is the first, by our clock, or zero.
type arrival struct {
	block     duty.Root
	announced time.Time // the block became the head
	gossiped  time.Time // its envelope passed the checks of gossip. Nimbus says so only if that came by gossip, after the block
	imported  time.Time // an answer called the payload present
	lacked    bool      // an answer before that called it absent
	watched   bool      // the stream that announced the block is still open
	handover  handover  // of our own block
}

// arrivals holds a node's latest blocks.
type arrivals struct {
	mu      sync.Mutex
	blocks  []arrival
	changed chan struct{} // closed by the next note, or nil
}

// note lets change add to what is known of a block, and returns the result.
func (as *arrivals) note(block duty.Root, change func(*arrival)) arrival {
	as.mu.Lock()
	defer as.mu.Unlock()
	i := slices.IndexFunc(as.blocks, func(a arrival) bool { return a.block == block })
	if i < 0 {
		as.blocks = append(as.blocks[max(0, len(as.blocks)+1-keptArrivals):], arrival{block: block})
		i = len(as.blocks) - 1
	}
	change(&as.blocks[i])
	if as.changed != nil {
		close(as.changed)
		as.changed = nil
	}
	return as.blocks[i]
}

// watch returns what is known of a block, and a channel that is closed once more may be.
func (as *arrivals) watch(block duty.Root) (known arrival, changed <-chan struct{}) {
	as.mu.Lock()
	defer as.mu.Unlock()
	if i := slices.IndexFunc(as.blocks, func(a arrival) bool { return a.block == block }); i >= 0 {
		known = as.blocks[i]
	}
	if as.changed == nil {
		as.changed = make(chan struct{})
	}
	return known, as.changed
}

func (as *arrivals) noteHead(block duty.Root, now time.Time) {
	as.note(block, func(a *arrival) {
		if a.announced.IsZero() {
			a.announced, a.watched = now, true
		}
	})
}

func (as *arrivals) noteEnvelope(block duty.Root, now time.Time) {
	as.note(block, func(a *arrival) {
		if a.gossiped.IsZero() {
			a.gossiped = now
		}
	})
}

// loseStream notes that events may be missed from now on.
func (as *arrivals) loseStream() {
	as.mu.Lock()
	defer as.mu.Unlock()
	for i := range as.blocks {
		as.blocks[i].watched = false
	}
}

// payloadDeadline is when one slot's payload was due, by our clock.
type payloadDeadline struct {
	slot duty.Slot
	at   time.Time
}

// payloadDue returns a payload's deadline, for a request that begins now.
// The engine first asks as the nodes' clocks reach the deadline, so that moment counts, unless it is too far off.
func (c *Client) payloadDue(chain *duty.Chain, slot duty.Slot) time.Time {
	if known := c.payloadDeadline.Load(); known != nil && known.slot == slot {
		return known.at
	}
	due, _ := chain.Window(duty.KindPayloadAttestation, slot)
	if now := (*c.wall.Load())(); now.Sub(due).Abs() <= largestLead {
		due = now
	}
	c.payloadDeadline.Store(&payloadDeadline{slot, due})
	return due
}

// timePayload returns a node's vote, with the payload present only if its envelope came in time.
func (c *Client) timePayload(n *node, vote duty.PayloadAttestation) (duty.Value, error) {
	n.mu.Lock()
	client, streamIsLate := n.software.client, n.polled
	n.mu.Unlock()
	if slices.Contains(timePayloads, client) {
		return vote, nil
	}
	now, due := (*c.wall.Load())(), c.payloadDue(c.chain.Load(), vote.Slot)
	a := n.arrivals.note(vote.Block, func(a *arrival) {
		if vote.PayloadPresent && a.imported.IsZero() {
			a.imported = now
		}
		a.lacked = a.lacked || a.imported.IsZero()
	})
	switch {
	case !a.gossiped.IsZero() && a.gossiped.Before(due):
		vote.PayloadPresent = true
	case !a.imported.IsZero() && a.imported.Before(due.Add(c.hedgeDelay())) && !a.lacked:
		vote.PayloadPresent = true // the node had it when we first asked
	case streamIsLate || !a.watched:
		return nil, errUntimed
	case vote.PayloadPresent && a.gossiped.IsZero() && a.announced.Before(due):
		return nil, errUntimed
	default:
		vote.PayloadPresent = false
	}
	return vote, nil
}
