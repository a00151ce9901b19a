package engine

import (
	"cmp"
	"log/slog"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/base/badframes"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/instance"
	"github.com/splitkey/splitkey/internal/core/recovery"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// peers is what we know of the operators that we sit with.
type peers struct {
	cfg  *Config
	step *instance.Stepper
	all  []*peer
	byID map[cluster.OperatorID]*peer

	ahead           time.Duration   // how far most peers' clocks seem ahead of ours, or 0 if that is not far
	malformedFrames badframes.Count // no honest peer sends these
	strayFrames     badframes.Count // about a committee that we do not share with their sender
}

// peer is all that is kept about another operator.
type peer struct {
	id         cluster.OperatorID
	shared     int                  // how many validators we both serve, once for each generation
	sharedIzar []*cluster.Validator // those of them that have a leanXMSS key

	account account // of the peer's frames in the inbox
	clock   peerClock
	meter   instance.Meter
	sighted duty.Slot // the last slot for which we have passed on its sighting
}

// meet brings the peers into line with the cluster. What we know of a peer that stays is kept.
func (ps *peers) meet() {
	known := ps.byID
	ps.all, ps.byID = nil, map[cluster.OperatorID]*peer{}
	for _, committee := range ps.cfg.Cluster.Committees() {
		for _, id := range committee.Validators[0].Operators {
			if id == ps.cfg.Self {
				continue
			}
			p := ps.byID[id]
			if p == nil {
				p = cmp.Or(known[id], &peer{id: id})
				p.shared, p.sharedIzar = 0, nil
				ps.all, ps.byID[id] = append(ps.all, p), p
			}
			p.shared += len(committee.Validators)
		}
	}
	for _, v := range ps.cfg.Cluster.Validators() {
		if v.Izar == nil {
			continue
		}
		for _, id := range v.Operators {
			if p := ps.byID[id]; p != nil {
				p.sharedIzar = append(p.sharedIzar, v)
			}
		}
	}
}

// withShared yields each peer, with the validators that we both serve and that have a leanXMSS key.
func (ps *peers) withShared(yield func(cluster.OperatorID, []*cluster.Validator) bool) {
	for _, p := range ps.all {
		if !yield(p.id, p.sharedIzar) {
			return
		}
	}
}

// measureRoundTrip takes what a peer's message says about our frames.
func (ps *peers) measureRoundTrip(from *peer, m *wire.Consensus) {
	committee := ps.cfg.Cluster.Committee(m.Instance.Committee)
	if committee != nil && len(m.Delays) == len(committee.Members) {
		from.meter.CloseLoop(m.Delays[committee.Position(ps.cfg.Self)])
	}
}

func (ps *peers) tripMetersOf(c *cluster.Committee) instance.Meters {
	meters := make(instance.Meters, len(c.Members))
	for place, id := range c.Members {
		if p := ps.byID[id]; p != nil {
			meters[place] = &p.meter
		}
	}
	return meters
}

// dropMalformed counts a frame that no honest peer sends, and now and then names the sender in the log.
func (ps *peers) dropMalformed(from cluster.OperatorID, why error) {
	ps.step.Counters.Malformed++
	line, due := ps.malformedFrames.Add(uint32(from), why)
	if due {
		ps.step.Notice(slog.LevelWarn, "%s", line)
	}
}

// dropStray is like dropMalformed, but gives no warning: the sender may only have taken up a seat before we have.
func (ps *peers) dropStray(from cluster.OperatorID) {
	ps.step.Counters.Malformed++
	line, due := ps.strayFrames.Add(uint32(from), errStray)
	if due {
		ps.step.Notice(slog.LevelInfo, "%s", line)
	}
}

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
func (ps *peers) compareClocks(own *recovery.Machine) {
	heard := slices.DeleteFunc(slices.Clone(ps.all), func(p *peer) bool { return !p.clock.heard })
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
	case ahead.Abs() <= 2*own.Clock.MaxSkew():
		ahead = 0
	case ps.ahead != 0 || own.State().ClockWrong: // it has been said
	case ahead > 0:
		ps.step.Notice(slog.LevelWarn, "most peers' clocks are %v ahead of ours."+advice, ahead.Round(time.Millisecond))
	default:
		behind := -ahead.Round(time.Millisecond)
		ps.step.Notice(slog.LevelWarn,
			"most peers' clocks are %v behind ours, or their frames take that long."+advice, behind)
	}
	ps.ahead = ahead
}
