package engine

import (
	"cmp"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// This file measures round trips, with no frame of its own.
//
// A frame's stamp shows how long the frame seems to have taken: its true time, plus the difference of the two clocks.
// Each message of consensus tells the committee how long its members' frames seemed to take to the message's sender.
// In the sum of the two directions the clocks' difference cancels, and what is left is a round trip.
// It includes the time that a frame waits for a busy engine. Only timers go by it, and safety needs no timer.

// tripMeter measures the round trip to one peer.
type tripMeter struct {
	inward wire.Delay // of the peer's latest frame to us
	// nearest is twice the shortest time that a frame of the peer has lately seemed to take, or zero if none has come.
	nearest time.Duration

	// The latest three round trips, the newest last. Their median ignores one frame that was held up.
	trips    [3]time.Duration
	measured bool

	lastFrame time.Time // when the peer's latest frame came
}

// note takes a frame that the peer stamped at sent, and that has come now.
func (m *tripMeter) note(frame wire.Frame, sent, now time.Time) {
	m.lastFrame = now
	if _, isPiece := frame.(*wire.Piece); !isPiece { // a piece's time on the link is mostly that of its bytes
		m.inward = wire.DelayOf(sent, now)
		seeming := 2 * min(max(now.Sub(sent), time.Millisecond), time.Minute)
		m.nearest = min(seeming, cmp.Or(m.nearest*9/8, seeming))
	}
}

// closeLoop takes the peer's word on how long our frames seem to take.
func (m *tripMeter) closeLoop(outward wire.Delay) {
	trip, known := wire.RoundTrip(outward, m.inward)
	if !known {
		return
	}
	if !m.measured {
		m.measured = true
		m.trips = [3]time.Duration{trip, trip, trip}
	}
	m.trips = [3]time.Duration{m.trips[1], m.trips[2], trip}
}

// roundTrip returns the median of the latest round trips, or zero if there has been none.
func (m *tripMeter) roundTrip() time.Duration {
	sorted := m.trips
	slices.Sort(sorted[:])
	return sorted[1]
}

// measureRoundTrip takes what a peer's message says about our frames.
func (e *Engine) measureRoundTrip(from *peer, m *wire.Consensus) {
	committee := e.Cluster.Committee(m.Instance.Committee)
	if committee != nil && len(m.Delays) == len(committee.Members) {
		from.meter.closeLoop(m.Delays[committee.Position(e.Self)])
	}
}

// tripMeters is a committee's meters, by the members' places. Our own place has nil.
type tripMeters []*tripMeter

func (e *Engine) tripMetersOf(c *cluster.Committee) tripMeters {
	meters := make(tripMeters, len(c.Members))
	for place, id := range c.Members {
		if p := e.peerByID[id]; p != nil {
			meters[place] = &p.meter
		}
	}
	return meters
}

// delays returns what we tell the committee about its members' frames.
func (meters tripMeters) delays() []wire.Delay {
	delays := make([]wire.Delay, len(meters))
	for place, m := range meters {
		if m != nil {
			delays[place] = m.inward
		}
	}
	return delays
}

// quorumTrip returns the round trip within which a quorum of the committee answers us, ourselves included.
// It is zero until a quorum has been measured.
//
// A member can lie about its own round trip. But f members cannot raise the result above an honest member's round trip,
// and cannot lower it under that of the (f+1)th nearest honest member.
func (in *instance) quorumTrip() time.Duration {
	trips := make([]time.Duration, 1, 16) // the first is our own
	for _, m := range in.meters {
		if m != nil && m.measured {
			trips = append(trips, m.roundTrip())
		}
	}
	quorum := in.committee.Threshold()
	if len(trips) < quorum {
		return 0
	}
	slices.Sort(trips)
	return trips[quorum-1]
}

// distance returns about the round trip with no queue. Until one is measured, it takes the peer's clock to be right.
func (m *tripMeter) distance() time.Duration {
	if !m.measured {
		return m.nearest
	}
	return slices.Min(m.trips[:])
}

// clockLag returns about how far a member's clock is behind ours. Until its round trip is measured, a quorum's stands in.
func (in *instance) clockLag(m *tripMeter) time.Duration {
	switch {
	case m == nil || m.nearest == 0:
		return 0
	case m.measured:
		return (m.nearest - m.distance()) / 2
	}
	return (m.nearest - cmp.Or(in.quorumTrip(), m.nearest)) / 2
}

// longestTrip returns the longest of the latest round trips. With none, it takes the peer's clock to be right.
func (m *tripMeter) longestTrip() time.Duration {
	seeming, _ := wire.RoundTrip(m.inward, m.inward)
	return cmp.Or(slices.Max(m.trips[:]), seeming)
}

// span returns the distance of the farthest member. A liar can raise it, so it only decides whether to spend work for time.
func (in *instance) span() (trip time.Duration) {
	for _, m := range in.meters {
		if m != nil {
			trip = max(trip, m.distance())
		}
	}
	return trip
}

// isFar reports whether the committee's hops count for more than the work that a wait would save.
func (in *instance) isFar() bool { return in.span() >= in.chain.Span(duty.Grace) }
