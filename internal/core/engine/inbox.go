package engine

import (
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/core/blockbody"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/wire"
)

const (
	heldOverhead = 512     // what a frame takes in memory beyond its bytes
	heldPerDuty  = 8 << 10 // two slots' messages for one duty, with round changes
)

// taskFrame is a peer's frame for one task: a message of consensus, partials, an offer, or a frame about a block body.
type taskFrame struct {
	from  *peer
	frame wire.TaskFrame
	size  int
	sent  time.Time // by the peer's clock
}

func (f taskFrame) cost() int { return f.size + heldOverhead }

// inbox holds the frames that came before their tasks were ready for them.
// That happens when a peer's clock, beacon node or decision is ahead of ours.
// Each peer has an allowance of its own, so a peer that floods us crowds out only itself.
type inbox struct {
	held map[wire.Instance][]taskFrame

	// The allowances depend on these.
	slotsPerEpoch int
	syncDuties    int                  // in the present slot
	blockSenders  []cluster.OperatorID // the peers that share a proposal with us in this slot or the next
}

// account is how much of the inbox one peer uses.
type account struct {
	heldBytes int
}

func newInbox(slotsPerEpoch uint64) inbox {
	return inbox{held: map[wire.Instance][]taskFrame{}, slotsPerEpoch: int(slotsPerEpoch)}
}

// hold keeps a frame for later, and reports whether its sender's allowance had room.
func (in *inbox) hold(id wire.Instance, f taskFrame) (held bool) {
	account := &f.from.account
	shared := f.from.shared
	allowance := wire.SmallFrame + heldPerDuty*shared/in.slotsPerEpoch
	allowance += heldPerDuty * min(in.syncDuties, shared)
	if slices.Contains(in.blockSenders, f.from.id) {
		allowance += blockbody.Large + wire.SmallFrame // a larger block body waits for our receipts
	}
	if account.heldBytes+f.cost() > allowance {
		return false
	}
	account.heldBytes += f.cost()
	in.held[id] = append(in.held[id], f)
	return true
}

// has reports whether any frame is held for an instance.
func (in *inbox) has(id wire.Instance) bool { return len(in.held[id]) > 0 }

// release offers an instance's frames to deliver, in the order of their arrival. It keeps those that deliver refuses.
func (in *inbox) release(id wire.Instance, deliver func(taskFrame) (taken bool)) {
	if !in.has(id) {
		return
	}
	in.held[id] = slices.DeleteFunc(in.held[id], func(f taskFrame) bool {
		taken := deliver(f)
		if taken {
			f.from.account.heldBytes -= f.cost()
		}
		return taken
	})
}

// dropInstances drops all frames of the instances that are stale.
func (in *inbox) dropInstances(stale func(wire.Instance) bool) {
	for id, frames := range in.held {
		if !stale(id) {
			continue
		}
		for _, f := range frames {
			f.from.account.heldBytes -= f.cost()
		}
		delete(in.held, id)
	}
}

// dropSenders drops all frames of the peers that are gone.
func (in *inbox) dropSenders(gone func(*peer) bool) {
	for id, frames := range in.held {
		in.held[id] = slices.DeleteFunc(frames, func(f taskFrame) bool { return gone(f.from) })
	}
}
