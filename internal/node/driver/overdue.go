package driver

import (
	"time"

	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// Overdue reports whether a frame has partials whose deadline has passed. It may be called anywhere.
// The engine released them in time, but a frame can wait: for the end of its step, for a link, or behind other frames.
func (d *Driver) Overdue(frame []byte) bool { return d.Running() && d.overdue(frame) }

// ampleTime leaves room for a late repair across the world, and for a duty's three hops after it.
// Plans get a second more, since their duty follows them.
const ampleTime = 2 * time.Second

// HasTime reports whether a frame's duty would lose nothing by half a second. A block always would.
// It may be called anywhere.
func (d *Driver) HasTime(frame []byte) bool {
	if d.Running() && wire.IsAboutPlans(frame) {
		return d.chain.Deadline > ampleTime+time.Second
	}
	id, found := wire.InstanceOfVote(frame)
	work := duty.Duty{Kind: id.Kind, Slot: id.Slot}
	return found && d.Running() && id.Kind.Known() && priorityOf(work, false) != forBlock &&
		d.chain.DueAt(work).Sub(d.platform.Wall()) > ampleTime
}

func (d *Driver) overdue(frame []byte) bool {
	id, hasPartials := wire.InstanceOfPartials(frame)
	return hasPartials && !d.latest().Before(d.chain.DueAt(duty.Duty{Kind: id.Kind, Slot: id.Slot}))
}

// latest returns the time by our clock, or by the nodes' if ours is behind all of theirs. No signature leaves after its
// deadline by that. It may be called anywhere.
func (d *Driver) latest() time.Time { return d.platform.Wall().Add(time.Duration(d.behind.Load())) }
