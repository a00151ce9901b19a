package doctor

import (
	"context"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/core/recovery"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/node/monitor"
)

// measureOffset returns how far the node's clock is at least ahead of ours, or behind if negative.
// A Date header is cut to the second. So a node that has shown another second than ours is asked for a second more.
func (r reading) measureOffset(ctx context.Context) time.Duration {
	const pause, tries = 50 * time.Millisecond, 21
	if r.date.IsZero() || r.untrusted {
		return 0
	}
	offset := beacon.ClockReading{Date: r.date}.LeastOffset(r.asked, r.answered)
	for i := 0; offset != 0 && i < tries && wait.Sleep(ctx, pause); i++ {
		asked := time.Now()
		clocks, err := r.client.ReadClocks(ctx)
		if err != nil || len(clocks) == 0 || clocks[0].Date.IsZero() {
			break
		}
		if again := clocks[0].LeastOffset(asked, time.Now()); again.Abs() > offset.Abs() {
			offset = again
		}
	}
	return offset.Round(10 * time.Millisecond)
}

// clock holds our clock against the nodes' by the operator's own rules, and asks the kernel about a time service.
func (e *exam) clock(readings []reading) {
	var nodes []beacon.Health
	var clocks []recovery.NodeClock
	for id, r := range readings {
		node := r.health
		node.ID = id
		node.Address = r.name
		nodes = append(nodes, node)
		if !r.untrusted && !node.DateCached {
			clock := recovery.ClockAt(id, r.name, r.offset)
			clock.Undated = r.date.IsZero()
			clocks = append(clocks, clock)
		}
	}

	concerns := monitor.ClockConcerns(nodes, clocks)
	for _, c := range concerns {
		switch {
		case e.operatorSays(c.Name, c.Node):
		case c.Halts:
			e.noteConcern(Failure, c)
		default:
			e.noteConcern(Warning, c)
		}
	}
	if e.live != nil {
		concerns = append(concerns, monitor.ClockConcerns(e.live.Beacons, e.live.Clocks)...)
	}
	for _, clock := range clocks {
		doubted := slices.ContainsFunc(concerns, func(c monitor.Concern) bool { return c.Node == clock.Node })
		if !doubted {
			e.note(Healthy, "", "it is within a second of the clock of %s", clock.Node)
		}
	}

	switch {
	case len(readings) == 0:
		e.note(Warning, "Fix the beacon node, and ask again.", "no beacon node in sync is there to check it against")
	case len(clocks) == 0:
		e.note(Warning, "Let the clock of one node be read, at least.", "no beacon node checks it")
	}
	if clockUnsynchronised() {
		e.note(Warning, "Turn one on, as with `timedatectl set-ntp true`, or the clock will drift.",
			"the kernel says that no time service keeps it")
	}
}
