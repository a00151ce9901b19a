package driver

import (
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// Overdue reports whether a frame has partials whose deadline has passed. It may be called anywhere.
// The engine released them in time, but a frame can wait: for the end of its step, for a link, or behind other frames.
func (d *Driver) Overdue(frame []byte) bool { return d.Running() && d.overdue(frame) }

func (d *Driver) overdue(frame []byte) bool {
	id, hasPartials := wire.InstanceOfPartials(frame)
	return hasPartials && !d.platform.Wall().Before(d.chain.DueAt(duty.Duty{Kind: id.Kind, Slot: id.Slot}))
}
