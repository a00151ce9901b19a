package engine

import (
	"cmp"
	"log/slog"
	"slices"
	"time"
)

// peerClock is what the stamps on a peer's frames have shown since the last comparison.
// Delay only makes a stamp look older, so the newest-looking stamp is the best guess at the peer's clock.
type peerClock struct {
	heard bool
	ahead time.Duration
}

func (c *peerClock) note(ahead time.Duration) {
	if !c.heard || ahead > c.ahead {
		*c = peerClock{true, ahead}
	}
}

// compareClocks tells a person if most peers' clocks seem far from ours. That is the only sign of a wrong clock that
// the beacon node shares. It stops nothing: peers can lie, and slow links look the same as clocks that are behind.
func (e *Engine) compareClocks() {
	heard := slices.DeleteFunc(slices.Clone(e.peers), func(p *peer) bool { return !p.clock.heard })
	if len(heard) < 2 {
		return
	}
	slices.SortStableFunc(heard, func(a, b *peer) int { return cmp.Compare(a.clock.ahead, b.clock.ahead) })
	// Of an even number, the middle one that is nearer to our clock counts.
	ahead := max(0, heard[(len(heard)-1)/2].clock.ahead) + min(0, heard[len(heard)/2].clock.ahead)
	for _, p := range heard {
		p.clock = peerClock{}
	}
	const advice = " Check the time service here and on the beacon node's machine"
	switch {
	case ahead.Abs() <= 2*e.recovery.Clock.MaxSkew():
		ahead = 0
	case e.peersAhead != 0 || e.recovery.State().ClockWrong: // it has been said
	case ahead > 0:
		e.step.Notice(slog.LevelWarn, "most peers' clocks are %v ahead of ours."+advice, ahead.Round(time.Millisecond))
	default:
		behind := -ahead.Round(time.Millisecond)
		e.step.Notice(slog.LevelWarn,
			"most peers' clocks are %v behind ours, or their frames take that long."+advice, behind)
	}
	e.peersAhead = ahead
}
